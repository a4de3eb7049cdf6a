# A script that trapped SIGTERM made its requeued job start empty, unasked

Rank: 1. Status: fixed. Tests: `cases.series.launch_in_ending_job_hides_lost_store`.

**Found by** a model testing [consent to go back](../going-back.md), before its release.

**How it showed.** A script with `trap ... TERM` and two launches was requeued during the first. Its next run started empty, and exited with 0.

**Cause.** The script went on to its second launch within `KillWait`. That launch marked the first stage as one that had ended, and such a stage starts afresh.

**Fix.** `launch` fails before it touches the list of stages, if Slurm says that the job is completing or pending.
