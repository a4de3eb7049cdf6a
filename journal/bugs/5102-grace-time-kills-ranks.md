# Ranks died of the SIGTERM that begins a preempted job's grace time

Rank: 1. Status: fixed. Tests: `cases.launching.grace_time_loses_last_writes`.

**Found by** a model fixing [bug 5100](5100-slurm-ends-job-unsaved.md).

**How it showed.** With `GraceTime`, the snapshot lacked 519 acknowledged writes in one run.

**Cause.** The job still runs then, so the signal passed for a warning.

**Fix.** `launch` also asks Slurm for `PreemptTime`. Handlers get half of the time that is left, and then the job is sealed and saved.
