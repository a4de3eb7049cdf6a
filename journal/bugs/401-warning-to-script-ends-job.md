# A warning SIGTERM to the batch script ended the job unsaved

Rank: 2. Status: fixed. Tests: `cases.launching.warning_to_batch_script_ends_job`.

**Found by** a model testing the operator's tools.

**How it showed.** With `--signal=B:TERM@600`, `launch` exited with 143. Slurm then ended the job, with no save and no requeue.

**Cause.** The fix of bug 154 made the tasks ask Slurm what a SIGTERM means, and left the script out.

**Fix.** The script asks too, without holding up its rounds as supervisor. It ends if the job has ended or has lost its batch node.

**Considered.** Passing the signal on to the ranks: those with no handler would die unsaved, and `scancel --full` would signal them twice. Telling Slurm's signal by its
sender: scripts commonly trap it and send it on themselves.

**Cost.** A plain `kill`, or `timeout`, no longer ends `launch`. SIGINT does, and the log says so.
