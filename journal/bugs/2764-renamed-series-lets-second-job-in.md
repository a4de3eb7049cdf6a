# Once the snapshot directory of a healthy job has been moved, a second job takes its series

Rank: 1. Status: fixed. Tests: `cases.series.moved_series_loses_a_jobs_writes`, `snapshot.Series.AnEmptyDirectoryGivesNoStoreARight`, `cases.series.second_job_follows_rename_at_once`, `cases.series.renamed_series_lets_second_job_in`.

**Found by** a model testing the fixes of how a job ends and resumes.

**How it showed.** After `mv saved archive`, a second job opened empty. The first, which was never silent, could no longer save, in 3 of 3 runs and 0 of 3 controls. At 1a94ae0c, which has no fence, it can. The promise: while one store saves in a directory, another fails in `open`.

**Cause.** The claim that fixed bug 2548 moves with the directory. A running store never made it again, not even when it saved.

**First fix, undone.** A running store [made its claim again](../claims-are-kept-up.md) within 2 s, and a newcomer on its host waited for that. One on another host could still come first, and the healthy job then lost its last snapshot.

**Fix.** [A store saves in a series only while its first claim stands](../first-claim-only.md). After a move the first job saves in a folder of its own, whether or not a second has opened. Both close well, and no reader or resume is given one of the two in silence.

**Cost.** After a move under a running job, the next resume needs the user's choice.

**No store could refuse the second job.** Take a first run in a new directory, and a run in one that was just moved away while its store is paused. Every file that the newcomer can read, and every message that it gets, is the same in both.
It must open in the first case, so it opens in the second. That now loses nothing and reports nothing false, which the first test checks.
