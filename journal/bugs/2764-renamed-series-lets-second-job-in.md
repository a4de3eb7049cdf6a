# Once the snapshot directory of a healthy job has been moved, a second job takes its series

Rank: 1. Status: open. Tests: `cases.series.renamed_series_lets_second_job_in`.

**Found by** a model testing the fixes of how a job ends and resumes.

**How it showed.** After `mv saved archive`, a second job opened empty. The first, which was never silent, could no longer save, in 3 of 3 runs and 0 of 3 controls. At 1a94ae0c, which has no fence, it can. The promise: while one store saves in a directory, another fails in `open`.

**Cause** (read, not proved by a fix). The claim that fixed bug 2548 moves with the directory. A running store never makes it again, not even when it saves.
