"""A copy of a series hides the newer snapshot of a job that was restored from it.

A job saves twice in its series. A second job goes on from there with a snapshot directory of its own,
and the operator files its last snapshot with the others, as `final`. A resume from that directory is
rightly refused. The directory is then copied in the order of names and without the files' times, as by
`rsync -r` or `cp -r DIR/* COPY`. From the copy, a job and readers get the first job's data, and no word.

Promise: V9, and docs/snapshots.md ("Holdfast never silently uses older data", and of a snapshot with
another name that may be newer: "Any such snapshot that a different store saved may be").
Cause: for two stores with no recorded descent, `may_be_newer` (src/snapshot/series_entries.cpp) compares
their numbers, which are of different series, and then the manifests' times, which a copy sets anew.
The control copies the times too. A refusal is no fault.
Needs: nothing.
"""

import glob
import os
import subprocess
import time

from saving import CONTROL, main

PROGRAM = """if 1:
    import holdfast
    with holdfast.open() as store:
        store.put("state", b"%s")
"""


def scenario(place):
    for _ in range(2):
        assert place.run(3, PROGRAM % "old", **place.saving()).wait(60) == 0
    other, copy = place.root + "/other", place.root + "/copy"
    assert place.run(3, PROGRAM % "new", restore=place.saved, snapshot_dir=other).wait(60) == 0
    os.rename(*glob.glob(other + "/snapshot-*"), place.saved + "/final")
    code, said = place.tool("get", "state", "--snapshot", place.saved)
    assert code == 1 and "may be the newest" in said, said

    os.mkdir(copy)
    for name in place.listing():
        subprocess.run(["cp", "-a" if CONTROL else "-r", f"{place.saved}/{name}", copy], check=True)
        time.sleep(0.02)  # Real snapshots take longer than a tick of the clock.
    print("a reader of the copy:", place.tool("get", "state", "--snapshot", copy))
    reads = "import holdfast\nwith holdfast.open() as s: print('READ', s.get('state').value)"
    job = place.run(3, reads, restore=copy)
    return job.wait(60) == 0 and "b'old'" in job.output() and "the job resumed from the older data"


main(scenario)
