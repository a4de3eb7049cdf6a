# A finished job held its nodes if its batch node was cut off but kept the file system

Rank: 2. Status: open. Tests: `cases.launching.ranks_end_just_after_batch_nodes_cut`, `cases.launching.cut_off_batch_node_keeps_finished_job`.

**Found by** a model that tried to break the fix of [bug 474](474-cut-off-node-ends-suspended-job.md), which is not its cause.

**Cause.** The script said through the file system that it had ended, so the new supervisor did not cancel the job. But Slurm never heard of the script's exit.

**Fix.** A supervisor that took over from one that was cut off stays until the job ends. It cancels the job if Slurm takes the batch node out, unless a later `launch` runs.

**Rejected.** Cancelling at once. The cable may be mended, and the script may have more to do.

**Cost.** After such a cut, that node's tasks stay for the rest of the job, and one asks Slurm once a minute.

**Limit.** If the ranks end before the script has stood down, about 14 s after the cut, no task takes over, and none is left to cancel the job.

**Reopened** for that limit. The first test shows that at 1a94ae0c, in 1 of 1 runs; its control passes. No fix was tried, for lack of time.
