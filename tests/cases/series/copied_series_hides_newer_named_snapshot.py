"""In a copy of a series, a job resumes from an old snapshot and passes over a newer, named one.

The operator saves `rescue` in the job's snapshot directory, and the job dies. The snapshots are
copied with `cp -r saved/* copy`. The control copies with -a. A refusal is no fault.
"""

import os
import subprocess
import time

from saving import CONTROL, HOLDFAST, main

READ = "import holdfast\nwith holdfast.open(retry_for=60) as store: print('READ', store['state'])"


def scenario(place):
    ranks = place.ranks(3, [HOLDFAST, "serve"], **place.saving())
    assert place.tool("put", "state", "old", timeout=60)[0] == 0
    assert place.tool("snapshot")[0] == 0
    assert place.tool("put", "state", "new")[0] == 0
    assert place.tool("snapshot", place.saved + "/rescue")[0] == 0
    for rank in ranks:
        rank.kill()
    for rank in ranks:
        rank.wait()
    os.mkdir(copy := place.root + "/copy")
    for name in place.listing():
        subprocess.run(["cp", "-a" if CONTROL else "-r", f"{place.saved}/{name}", copy], check=True)
        time.sleep(
            0.05
        )  # A snapshot of any real size takes longer than a tick of the files' clock.
    job = place.run(3, READ, snapshot_dir=copy, restore=copy)
    code, said = job.wait(60), job.output()
    print(code, said)
    assert code == 0 or "rescue" in said
    return "READ b'old'" in said and "rescue" not in said and "it resumed from the older snapshot"


main(scenario)
