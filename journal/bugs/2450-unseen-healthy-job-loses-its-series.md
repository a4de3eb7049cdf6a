# A second job takes the series of a healthy one whose directory it cannot see

Rank: 1. Status: fixed. Tests: `cases.series.job_with_same_local_directory_takes_series`, `cases.series.unseen_healthy_job_loses_its_series`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** The second job opens at once. The first's `status` says SAFE, and it can never save there again, in 4 of 4 runs and 0 of 3 controls. At 1a94ae0c the two shared the series unawares. The promise: a second store fails in `open`, unless the first is silent for 5 s.

**Cause.** `still_saves_in` takes any failure of `attach` for the store's end, as with a `HOLDFAST_DIR` on its nodes' own disks. The store looks for a successor only when it saves, which may be at its `close`, when the advice to save elsewhere comes too late.

**Also across an upgrade.** A live job of 1a94ae0c speaks another protocol, so an upgraded one is let into its series at once. The old job has no fence, so both close well, and the next run lacks the new one's data: 3 of 3 runs, and 0 of 3 controls. That needs two builds, and has no case.

**Fix.** A store's claim now always holds its record, and lasts until its last snapshot. Each restart renews the record. A newcomer asks through the claim, unless the store's own directory shows the same job.
That also covers two jobs whose local directories have one name, which used to pass for the same store. A claim that cannot be read, as another user's, fails `open` and is named.
A record of an earlier release fails `open` too, unless it is finished or its ranks are proved dead.

**Test.** Both cases fail before and pass after, in one run each. Beside a live job of 1a94ae0c, `open` was refused in 3 of 3 runs by hand, and resumed in all 3 once that was killed.

**Cost.** `.tenant.partial-RANDOM` stays in the series while the job runs, and after a kill until the next start. Its record has the job's secret, so only its owner can read or copy that file.
After a loss of power under 1a94ae0c, its `holdfast.job` must be removed by hand. A job of that release leaves no record in the series, so one whose directory cannot be seen must end before the upgraded one starts.
