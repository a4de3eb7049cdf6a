"""A guest whose rank had left ends `Unavailable` for good if the finished job's directory is emptied.

It is paused, and so finds no other rank, between that leaving and the job's end.
With --control the directory is removed.
"""

import subprocess

from job import run
from unseen_end import end_unseen


def disturb(directory):
    subprocess.run(["find", directory, "-mindepth", "1", "-delete"], check=True)


run(lambda job: end_unseen(job, disturb))
