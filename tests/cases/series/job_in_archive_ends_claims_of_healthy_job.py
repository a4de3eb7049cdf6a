"""A healthy job cannot save once its snapshot directory is moved, if a job starts in the archive.

A later job opens in the directory's place too. In the control no job starts in the archive.
"""

import archiving
from job import CONTROL, run


def scenario(job):
    branch = archiving.spawn(job, "branch", job.root + "/archive", waits=True)
    branch.must("pass")

    def start_branch():
        assert CONTROL or branch("open") == "open"

    return archiving.scenario(job, start_branch)


run(scenario)
