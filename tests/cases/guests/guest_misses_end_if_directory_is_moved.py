"""A guest whose rank had left ends `Unavailable` for good if the finished job's directory is renamed.

It is paused, and so finds no other rank, between that leaving and the job's end.
With --control the directory is removed.
"""

import os

from job import run
from unseen_end import end_unseen


def disturb(directory):
    os.rename(directory, directory + ".done")


run(lambda job: end_unseen(job, disturb))
