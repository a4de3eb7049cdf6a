"""A write of holdfast.job that fails is not tried again, so a live job stays unreachable after
the disk is well.
"""

# Needs: root.

import os
import subprocess
import sys
import time

from job import run

CONTROL = "--control" in sys.argv  # The file system is not full during the restarts.
RECOVER = "--recover" in sys.argv
SIZE = 5
if not os.environ.get("IN_OWN_MOUNTS"):
    if subprocess.run(["unshare", "-m", "true"]).returncode:
        sys.exit(2)
    os.execvpe(
        "unshare",
        ["unshare", "-m", sys.executable, "-B", *sys.argv],
        {**os.environ, "IN_OWN_MOUNTS": "1"},
    )


def scenario(job):
    os.mkdir(job.dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", job.dir], check=True)
    try:
        return play(job)
    finally:
        subprocess.run(["umount", "-l", job.dir])


def restart(job, ranks, r):
    ranks[r].kill()
    time.sleep(0.5)
    ranks[r] = job.spawn(r, SIZE, f"n{r}", log="off")
    assert (got := ranks[r].answer()) == "open", got
    job.until_safe(SIZE)


def play(job):
    ranks = job.launch(SIZE, lambda r: {"log": "off"})
    keys = [f"k{i}" for i in range(100)]

    def found(rank):
        return sum(isinstance(got, tuple) for got in rank("get_many", keys))

    assert all(isinstance(v, int) for v in ranks[0]("put_many", [(k, b"v") for k in keys]))
    if not CONTROL:
        subprocess.run(f"cat /dev/zero > {job.dir}/filler 2>/dev/null", shell=True)
    for r in (3, 4) if RECOVER else (1, 2, 3, 4):
        restart(job, ranks, r)
    if not RECOVER:
        ranks[0].kill()
    time.sleep(3)
    if not CONTROL:
        os.remove(job.dir + "/filler")
    time.sleep(10)
    print("the file system has had room for 10 s")
    if RECOVER:
        job.until_safe(SIZE)
        for r in range(3):
            ranks[r].pause()
        for r in range(3):
            ranks[r].kill()
        time.sleep(2)
        code, text = job.tool("recover", "--dead", "n[0-2]", "--accept-old-values")
        print("recover:", text)
        time.sleep(1)
        return (
            f"recover cannot reach ranks 3 and 4, and {found(ranks[4])} of 100 keys can be read"
            if code
            else None
        )
    print("status:", job.tool("status")[1].splitlines()[0])
    opened = job.spawn(0, SIZE, "n0", log="off", timeout=10).answer()
    print("rank 0's restart:", opened)
    if opened == "open":
        return None
    second = job.launch(
        SIZE, lambda r: {"log": "off"}
    )  # As one would, on being told that all ranks have ended.
    return f"rank 0 is shut out of a live job. A new launch opens beside it, and finds {found(second[4])} keys; the old rank 4 finds {found(ranks[4])}"


run(scenario)
