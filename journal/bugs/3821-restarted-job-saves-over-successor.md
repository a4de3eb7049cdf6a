# A respawned or requeued job saved over the work of a job that had run meanwhile

Rank: 1. Status: fixed. Tests: `cases.series.respawned_job_saves_over_its_successor`, `cases.series.requeued_job_saves_over_its_successor`.

**Found by** a model testing series, at e67960d4. The respawn shows at 3d83c52e too; the requeue was not run there.

**How it showed.** A job hung, or waited in the queue after a requeue. Another resumed from its series, and closed well. The first was then restarted, resumed from its own snapshot, and saved the next.
Both exited with 0, and the newest snapshot lacked the second job's writes.

**Cause.** A restart looks only for its own snapshots. As a new start it also makes a new claim, so the fence did not stop it.

**Fix.** `open` fails, and names the other job's snapshot. A respawn checks before it makes its claim, as the old claim shows that nobody took over from a store that has yet to save.
A requeue checks for a later snapshot of another batch job. The stages and steps of one batch job still pass over each other's snapshots, as the manual says.
Bugs [3940](3940-requeue-saves-over-work-outside-slurm.md) and [3941](3941-respawn-without-record-saves-over-successor.md) extend this to stores with no job's ID, and to a lost record.

**Cost.** Batch jobs that share a snapshot directory, and take turns in it, no longer resume by themselves after a requeue.
