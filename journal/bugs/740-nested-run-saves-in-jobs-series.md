# A `holdfast run` that a rank started saved in the job's series, and the job's next run resumed from its data

Rank: 1. Status: partly fixed. Tests: `cases.snapshots.nested_run_saves_in_jobs_series`, `cases.snapshots.nested_run_takes_requeues_snapshot`, `cases.snapshots.nested_run_of_plain_rank_saves_in_jobs_series`, `cases.snapshots.run_beside_a_rank_saves_in_jobs_series`.

**Found by** a model reading `launch`, and reproduced by the one that fixed it.

**How it showed.** Rank 0 ran a small job in another directory. That started from the job's snapshot and saved the series' newest. The job was killed, and its next run had the small job's values.
One that ran before `open` took the snapshot of a requeued job, which then started empty.

**Cause.** `run` gives its ranks a directory and a size of their own, so `open` could not tell that their store was a private one. They also inherited what `launch` tells its own ranks.

**Fix.** Launchers tell their ranks their directory. A `run` that inherits another than its own drops the launcher's variables. If a store answers there, it also drops a `HOLDFAST_SNAPSHOT_DIR` or `HOLDFAST_RESTORE` that names that store's series, and says so.
Before and after that store, it may use the series, like any later `open`. If the outer job has one rank and no store that runs, nothing is dropped, as the `run` may be meant to be its store.

**What failed.** The first fix knew the outer job and its series only from our own launchers' variables. A model testing it showed the bug under other launchers, and with a wrapper that sets the series.
The series is now also taken from the outer store's view. Without our launchers, `run` looks for ancestors that have the library's threads, and asks the stores in their `HOLDFAST_DIR` and its own. A shell that has only exported the variables does not count, as it may be starting the next job.

**Still open.** Under another launcher, a `run` that does not descend from a process with the store open, such as one beside it in a task's script, is a second job in the series.
The rule that would end the whole kind has not been tried: a series names the directory of the store that saves in it, and `open` refuses it while that store answers.

**Cost.** To read the running job's snapshots, such a job must name one of them, or pass `restore` to `open`. An outer store that does not answer within a second counts as ended.
