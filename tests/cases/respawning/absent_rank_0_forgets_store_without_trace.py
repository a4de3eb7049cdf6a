"""A rank 0 that slept through its heir's store makes the restarts start empty, if that left no file.

In the control only the job's record is removed.
"""

# Needs: root.
# Expected to fail: bug 4160.

import shutil
from pathlib import Path

from absent_zero import restart_beside_woken_rank_0
from job import CONTROL, run


def scenario(job):
    def remove_traces():
        Path(job.dir, "holdfast.job").unlink()
        if not CONTROL:
            shutil.rmtree(job.root + "/saved")

    zero, *_ = restart_beside_woken_rank_0(job, after_deaths=remove_traces)
    return zero.answer() == "open" and f"the restarts open, and find {zero('get', 'state')}"


run(scenario)
