"""`status --watch` exits with an error when a healthy job ends."""

import subprocess
import sys
import time

from job import BUILD, run


def scenario(job):
    ranks = job.launch(5)
    watch = subprocess.Popen(
        [
            BUILD + "/bin/holdfast",
            "status",
            "--dir",
            job.dir,
            *([] if "--control" in sys.argv else ["--watch"]),
        ],
        stdout=subprocess.DEVNULL,
    )
    time.sleep(2.5)
    for rank in ranks:
        rank.start("close")
    assert [rank.answer() for rank in ranks] == [None] * 5
    return (
        watch.wait(30) != 0
        and f"the job was safe and ended well, and status exited with {watch.returncode}"
    )


run(scenario)
