"""A healthy job cannot save once its snapshot directory is moved, if it may not list the archive.

A later job opens in the directory's place too. In the control it may list the archive.
"""

# Needs: root.

import os

import archiving
from job import CONTROL, run

COLLEAGUE = 1234


def scenario(job):
    def hand_over():
        os.chown(job.root + "/archive", COLLEAGUE, COLLEAGUE)
        os.chmod(job.root + "/archive", 0o755 if CONTROL else 0o750)

    return archiving.scenario(job, hand_over, prefix=archiving.AS_STRANGER)


run(scenario)
