"""When the batch node is set down, Slurm ends the job, and its save gets only `KillWait`. If the
disk needs longer, the job is requeued, resumes from an older snapshot and exits with 0. So one
node's failure loses acknowledged writes.

Promise: docs/guarantees.md and docs/slurm.md (a lost batch node is succeeded, with a save).

A preloaded library stands in for the slow disk: once armed, each sync of a snapshot's file takes 40
s. `KillWait` is Slurm's default. It passes if the job goes on or runs again with the write. In the
control a sync takes 5 s. It needs root, gcc, and a Slurm that ends such a job.
"""

# Needs: slurm.

import slow_disk
from slow_last_save import set_down_with

set_down_with(slow_disk.on_sync)
