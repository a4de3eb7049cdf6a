"""A paused run of a batch job that has been requeued wakes as the series is moved, and saves its old state there.

The later runs can see its HOLDFAST_DIR, but leave no notice in it. In the control it is killed.
With --strangers the runs are no batch job's.
"""

import sys

from job import run
from ousted import scenario

run(lambda job: scenario(job, saves_at_once=True, is_requeued="--strangers" not in sys.argv))
