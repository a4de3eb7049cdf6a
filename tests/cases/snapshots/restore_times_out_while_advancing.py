"""One death fails a restore that is slow but advances."""

# Needs: root.

import glob
import os
import shutil
import signal
import time

from saving import CONTROL, main, until

SIZE = 6
FILL = """
import holdfast
with holdfast.open() as store: store.put_many((f"{store.rank}/{key}", bytes(1000)) for key in range(5000))
"""
PROGRAM = "import holdfast, os, time; print('PID', os.getpid()); store = holdfast.open(); print('OPEN'); time.sleep(100)"


def scenario(place):
    job = place.run(SIZE, FILL, snapshot_dir=place.saved)
    assert job.wait(60) == 0, job.output()
    shutil.rmtree(place.dir)
    # A slow file system, on which a rank needs about twice HOLDFAST_TIMEOUT for its file.
    files = [word for name in glob.glob(place.saved + "/*/range-*") for word in ("-P", name)]
    slow = [
        "strace",
        "-f",
        "-o",
        "/dev/null",
        *files,
        "-e",
        "trace=read",
        "-e",
        "inject=read:delay_exit=400000",
    ]
    ranks = place.ranks(SIZE, slow + place.python(PROGRAM), restore=place.saved, timeout=5)
    until(lambda: os.path.exists(place.dir + "/holdfast.job"), "the start")
    began = time.time()
    time.sleep(1)
    if not CONTROL:
        os.kill(int(ranks.pop(4).output().split()[1]), signal.SIGKILL)
    until(lambda: all("OPEN" in rank.output() or rank.poll() is not None for rank in ranks), "open")
    print(
        f"after {time.time() - began:.0f} s:",
        *[rank.output().splitlines()[-1] for rank in ranks],
        sep="\n",
    )
    for rank in place.processes:
        if rank.poll() is None:
            os.killpg(rank.pid, signal.SIGKILL)
    if failed := sum("the restore timed out" in rank.output() for rank in ranks):
        return f"one rank died, and open failed on {failed} of the other {len(ranks)} while its share was being loaded"


main(scenario)
