# A finished job held its nodes if its batch node was cut off but kept the file system

Rank: 2. Status: fixed. Tests: `cases.launching.ranks_end_just_after_batch_nodes_cut`, `cases.launching.cut_off_batch_node_keeps_finished_job`.

**Found by** a model that tried to break the fix of [bug 474](474-cut-off-node-ends-suspended-job.md), which is not its cause.

**Cause.** The script said through the file system that it had ended, so the new supervisor did not cancel the job. But Slurm never heard of the script's exit.

**Fix.** A supervisor that took over from one that was cut off stays until the job ends. It cancels the job if Slurm takes the batch node out, unless a later `launch` runs.

**Rejected.** Cancelling at once. The cable may be mended, and the script may have more to do.

**Cost.** After such a cut, that node's tasks stay for the rest of the job, and one asks Slurm once a minute.

**Second fix.** If the ranks ended before the script had stood down, about 14 s after the cut, no task took over. The script now asks Slurm before it posts the exit code. With no answer in 5 s it says that it is cut off, and one task stays as above.
If Slurm answers later, the script ends that task before it goes on, or its next step might wait for the processors. The first test fails before and passes after.

**What failed.** A plain wait for the answer made the batch node's own task take the script for silent. The script now posts its roster meanwhile.

**Cost.** One `squeue` at the end of each launch. A launch that ends while the controller is down returns only when that is back.
