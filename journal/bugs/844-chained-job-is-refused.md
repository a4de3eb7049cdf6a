# Jobs that were chained by `singleton` all failed in `open` while Slurm was still ending the one before

Rank: 2. Status: open. Tests: `cases.series.singleton_chain_is_refused`, `cases.series.chained_job_is_refused_while_last_ends`.

**Found by** a model that tried to break the fix of [bug 740](740-nested-run-saves-in-jobs-series.md), which caused it.

**How it showed.** A cancelled job's ranks caught SIGTERM, and lived until Slurm killed them 30 s later. Its successor was refused the series after 3 s, which released the next, until none was left.

**Cause.** Slurm starts the next job while the last is completing, and a store has only 3 s to end.

**Fix.** Before it chooses a snapshot, `launch` waits while the series' store answers and Slurm says that its job is another one that is `COMPLETING`. Letting the new job in at once would be wrong, as the old one may yet save.

**Cost.** One `squeue` in a launch whose series names another job. The wait ends after 5 minutes, or if `squeue` fails, and `open` then refuses as before.

**Tried and failed.** `open` itself waited for any other batch job's store. That caused [bug 845](845-waiting-job-cuts-in-between-stages.md), and was undone.

**Still open** without `launch`. The library does not ask Slurm, so it cannot tell a job that is ending from one that runs.

**Why the library has no fix.** To `open`, this bug's case and that of bug 845 are the same: the store of another batch job answers, and closes some time later. One must wait and the other must be refused.

| Way | Why not |
|---|---|
| Ask the old store whether it has had SIGTERM | The handler is the program's, so the library does not see it. Slurm also sends it as a warning to jobs that go on |
| Wait, and go on only if the old store died unsaved | The ending job may close and save, just as a stage does |
| Run `squeue` from `open` | It would start a child inside the user's MPI rank. That is what `launch` is for |

These were reasoned, and not run.

[Detached series](../first-claim-only.md) do not end it. The second job could be let in with no loss, but it would lack the first one's last writes, and the third would be refused.

**Rank.** It was filed as 3, but a whole chain of jobs fails.
