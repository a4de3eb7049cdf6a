# Of two ensembles side by side, a member that restarted killed the other's of that number

Rank: 2. Status: fixed. Tests: `cases.operator.ensembles_side_by_side_kill_each_other`.

**Found by** a model that tried two launches at once in one script, each with its own `HOLDFAST_DIR`.

**How it showed.** One member's failure became seven, and an ensemble exited with 137.

**Cause.** A member that restarts cancels what is left of its last step, which it finds by name. That was `member-N` in every launch of the job.

**Fix.** The name ends in a hash of the launch's noticeboard.

**Test.** The case fails before the fix.

**Cost.** Steps have longer names in `squeue` and `sacct`.
