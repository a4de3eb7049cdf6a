# Once the snapshot directory of a healthy job has been moved, a second job takes its series

Rank: 1. Status: open. Tests: `cases.series.job_on_other_host_follows_rename_at_once`, `cases.series.second_job_follows_rename_at_once`, `cases.series.renamed_series_lets_second_job_in`.

**Found by** a model testing the fixes of how a job ends and resumes.

**How it showed.** After `mv saved archive`, a second job opened empty. The first, which was never silent, could no longer save, in 3 of 3 runs and 0 of 3 controls. At 1a94ae0c, which has no fence, it can. The promise: while one store saves in a directory, another fails in `open`.

**Cause.** The claim that fixed bug 2548 moves with the directory. A running store never made it again, not even when it saved.

**Fix.** A running store [makes its claim again](../claims-are-kept-up.md) within 2 s. A newcomer on the saving rank's host waits for that. The last two cases fail before and pass after.

**Cost.** A snapshot directory that is moved or removed under a running job is back within 2 s, with only the claim.

**Open** if the second job opens on another host within those 2 s. The first is then told that it cannot save, so the two never share the series.

**Why no fix is whole.** That newcomer sees exactly what a first run sees. It could only wait, in every first run, and for no time that is sure to be enough on a slow file system.
Or it could search the directories beside the series for the moved claim. That was weighed and not built: it finds only a rename within one parent, and every first run would list strangers' directories, of which one may hang.
