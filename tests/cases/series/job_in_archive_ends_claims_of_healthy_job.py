"""A healthy job never claims its moved snapshot directory again if a job starts in the archive.

So a later job opens beside it, and it cannot save. In the control no job starts in the archive.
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
