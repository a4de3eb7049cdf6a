"""A job that is launched just after `holdfast.job` was deleted takes the directory of a job that
still runs, for good. Guests and commands there then get "not found" for acknowledged keys, and a
restarted rank of the live job can no longer rejoin it.

Promise: docs/startup.md (`open` refuses a running rank), the manual (a lost record is restored in 3
s) and so docs/guarantees.md. docs/startup.md does tell users not to delete the directory's files. A
script that clears the record before it starts, and is started twice, does just this.

It passes if the directory still leads to the first job's data 6 s after the second launch has
opened or failed. In the control that launch comes 4 s after the deletion. It needs nothing special.
"""

import os

from job import run
from second_launch import launch_after

run(lambda job: launch_after(job, lambda directory: os.remove(directory + "/holdfast.job")))
