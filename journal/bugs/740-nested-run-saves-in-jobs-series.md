# A `holdfast run` that a rank started saved in the job's series, and the job's next run resumed from its data

Rank: 1. Status: fixed. Tests: `cases.series.nested_run_saves_in_jobs_series`, `cases.series.nested_run_takes_requeues_snapshot`, `cases.series.nested_run_of_plain_rank_saves_in_jobs_series`, `cases.series.run_beside_a_rank_saves_in_jobs_series`, `cases.series.second_job_saves_in_running_jobs_series`.

**Found by** a model reading `launch`, and reproduced by the one that fixed it.

**How it showed.** Rank 0 ran a small job in another directory. That started from the job's snapshot and saved the series' newest. The job was killed, and its next run had the small job's values.
One that ran before `open` took the snapshot of a requeued job, which then started empty.

**Cause.** `run` gives its ranks a directory and a size of their own, so `open` could not tell that their store was a private one. They also inherited what `launch` tells its own ranks.

**Fix.** Launchers tell their ranks their directory. A `run` that inherits another than its own drops the launcher's variables. If a store answers there, it also drops a `HOLDFAST_SNAPSHOT_DIR` or `HOLDFAST_RESTORE` that names that store's series, and says so.
Before and after that store, it may use the series, like any later `open`. If the outer job has one rank and no store that runs, nothing is dropped, as the `run` may be meant to be its store.

**What failed.** The first fix knew the outer job and its series only from our own launchers' variables. A model testing it showed the bug under other launchers, and with a wrapper that sets the series.
The series is now also taken from the outer store's view. Without our launchers, `run` looks for ancestors that have the library's threads, and asks the stores in their `HOLDFAST_DIR` and its own. A shell that has only exported the variables does not count, as it may be starting the next job.

That left a `run` that does not descend from a process with the store open, such as one beside it in a task's script.

**The rule.** A series has one store at a time (`api/tenancy`). It names that store's directory, and rank 0 of any other launch that would save there asks that store first. If it answers for 3 s, `open` fails on every rank.
The name is in a claim until the store's first save, and then in each snapshot. A store looks again after it has made its claim, so only one of two that start at once goes on.
Nothing is asked of a store in the same directory, or of an earlier run of a requeued job. A store with no `HOLDFAST_DIR` keeps its record in its claim.
The earlier fixes stay: a store that is known to be private should run, and not be refused.

| Option | Why not |
|---|---|
| Make the second store private | A job that was started twice by mistake would start empty, save nothing and exit with 0. So the case of a `run` beside a rank now accepts the refusal, with its message |
| One file in the series for the store's whole life | Scripts list the series, and every killed job would leave it there |
| A lock, or a file that the saver touches | A paused rank holds a lock for ever, and not every file system has them. Waiting for a touch would delay every start after a kill |

**Cost.** To read the running job's snapshots, a nested job must name one of them, or pass `restore` to `open`. Each snapshot has one more small file, and the view one more field.
A start waits 5 s if the last store's ranks are silent, and is refused while any of them answers.

**What that left.** A store that is silent for those 5 s, or whose directory the new rank 0 cannot read, counts as ended. So does one that found no room for its claim, until it saves.

**Later.** Such a store can no longer publish, and is told ([series-fence](../series-fence.md)).
