# SIGINT ended `launch` but not its ranks, so the script's next `launch` was refused

Rank: 3. Status: fixed. Tests: `cases.leaving.interrupted_launch_leaves_ranks_running`.

**Found by** a model that tried to break the fix of [bug 401](401-warning-to-script-ends-job.md).

**Cause.** The script only exited, and relied on Slurm to end the job with it. Under `timeout`, the batch script goes on.

**Fix.** It has Slurm send SIGTERM to its step, supervises until the ranks have ended or for 30 s, and then cancels the step.

**Considered.** Posting an exit code, which ends the tasks. They would kill their ranks at once, and `serve` would lose its last snapshot. Killing at a second SIGINT: `timeout` sends two.

**Cost.** An interrupted `launch` takes up to 30 s to exit.
