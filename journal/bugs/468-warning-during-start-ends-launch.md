# A warning SIGTERM ended `launch` while it started its step

Rank: 2. Status: fixed. Tests: `cases.launching.warning_to_batch_script_ends_job`.

**Found by** reading the code, and then reproduced.

**How it showed.** The job failed before any rank ran. A later `launch` of a script may well start when the warning comes.

**Cause.** It blocked the signal only once the step ran.

**Fix.** It blocks SIGTERM and SIGHUP from its start, and judges them when the step runs.

**Cost.** If Slurm is ending the job, a `launch` whose step does not start waits for `srun` to end, or for the kill.
