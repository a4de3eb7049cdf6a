"""`status --watch` exits with 0 when every rank is killed."""

import subprocess
import time

from job import BUILD, run


def scenario(job):
    ranks = job.launch(5)
    command = [BUILD + "/bin/holdfast", "status", "--dir", job.dir, "--watch"]
    watch = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    time.sleep(2.5)
    assert watch.poll() is None
    for rank in ranks:
        rank.kill()
    return watch.wait(30) == 0 and "the job was killed, and status exited with 0"


run(scenario)
