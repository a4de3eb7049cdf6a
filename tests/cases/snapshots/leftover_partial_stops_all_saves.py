"""One crash of the saving rank in mid-save stops every later save, in the room that the runbook
asks for.
"""

# Needs: root.

import glob
import os
import subprocess
import sys
import time

if "--inside" not in sys.argv:
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        sys.exit(2)
    sys.exit(
        subprocess.run(
            ["unshare", "--mount", sys.executable, "-B", *sys.argv, "--inside"]
        ).returncode
    )
from job import run
from slow_disk import slow_writes


def size_of(path):
    try:
        return os.path.getsize(path)
    except FileNotFoundError:  # Its snapshot has been renamed or removed since it was listed.
        return 0


def scenario(job):
    # So that each save takes a whole copy's room, and lasts until the kill.
    os.environ["LD_PRELOAD"] = slow_writes(job, 134, "-DNO_LINKS")
    saved = job.root + "/saved"
    os.mkdir(saved)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=660m", "none", saved], check=True)
    try:
        ranks = job.launch(6, lambda rank: {"snapshot_dir": saved, "snapshot_every": 4})
        for n in range(200):
            assert isinstance(ranks[1]("put", f"block/{n}", bytes(1 << 20)), int)

        def names():
            return sorted(os.listdir(saved))

        def until(condition):
            deadline = time.time() + 60
            while not condition():
                time.sleep(0.005)
                assert time.time() < deadline

        def whole():
            return max([int(name[9:]) for name in names() if "partial" not in name] or [0])

        goal = whole() + 3
        until(lambda: whole() >= goal)
        if "--control" in sys.argv:
            time.sleep(1)
        else:
            until(
                lambda: (
                    sum(size_of(f) > 20 << 20 for f in glob.glob(saved + "/*.partial-*/range-*"))
                    >= 4
                )
            )
        ranks[0].kill()
        before = whole()
        time.sleep(45)
        print(
            names(),
            "failed saves:",
            job.tool("events", "--last", "1000")[1].count("could not save"),
        )
        return whole() == before and "no save has succeeded in 45 s, with one due every 4 s"
    finally:
        subprocess.run(["umount", "--lazy", saved])


run(scenario)
