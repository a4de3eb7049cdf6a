# A respawn whose record was gone saved over the work of a job that had run meanwhile

Rank: 1. Status: fixed. Tests: `cases.series.respawn_without_record_saves_over_successor`.

**Found by** a model reading the fix of [bug 3821](3821-restarted-job-saves-over-successor.md).

**How it showed.** A job hung, and `holdfast.job` was removed. Another job carried its series on. The first was killed and respawned, resumed from its own snapshot, and saved the next, with no error.

**Cause.** The look for a successor knew the dead store only by the launch in its record.

**Fix.** With no record it knows the store's snapshots as the resume does: by the launcher's turn, or else by the batch job's run. If the successor has pruned them all, a job of `run` or `launch` is refused too,
unless the newest snapshot is of its own batch job. A first try refused that as well, and so a stage whose ranks had failed before their first `open`.

Restarts of another launcher that find neither a record nor a snapshot of their own see just what ranks see that failed before their first `open`. Those must start as they were told, so these do too.
