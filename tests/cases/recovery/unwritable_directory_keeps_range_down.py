"""With HOLDFAST_DIR full, keys that lost two holders and have no room for a copy can be neither
read nor erased.
"""

# Needs: root.

import itertools
import os
import subprocess
import sys
import time

from job import CONTROL, run
from thin import CALL, CROWD

if not os.environ.get("IN_OWN_MOUNTS"):
    if subprocess.run(["unshare", "-m", "true"]).returncode:
        sys.exit(2)
    os.execvpe(
        "unshare",
        ["unshare", "-m", sys.executable, "-B", *sys.argv],
        {**os.environ, "IN_OWN_MOUNTS": "1"},
    )


def scenario(job):
    os.mkdir(job.dir, 0o700)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=4m,nr_inodes=200,mode=700", "none", job.dir],
        check=True,
    )
    try:
        ranks = job.launch(7)
        holders = job.holders("key")
        for r in set(range(7)) - set(holders):
            assert ranks[r](CROWD) is None
        reader = ranks[holders[0]]
        assert isinstance(got := reader(CALL, call="store.put('key', bytes(32_000_000))"), int), got
        time.sleep(1)
        if not CONTROL:  # As when a quota of files is used up.
            try:
                for n in itertools.count():
                    open(f"{job.dir}/output{n}", "w").close()
            except OSError:
                pass
        for r in holders[2:]:
            ranks[r].kill()
        began = time.monotonic()
        while (got := reader(CALL, call="len(store.get('key').value)")) != 32_000_000:
            if time.monotonic() - began > 35:
                print(job.tool("status")[1])
                erased = reader(CALL, call="store.erase('key')")
                return f"35 s after two crashes a get ends {got}, and an erase {erased}"
        print(f"read after {time.monotonic() - began:.1f} s")
    finally:
        subprocess.run(["umount", "-l", job.dir])


run(scenario)
