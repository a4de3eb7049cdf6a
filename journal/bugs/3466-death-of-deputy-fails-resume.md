# A job cannot resume if rank 0 cannot read its snapshot, and the rank that it asks instead dies

Rank: 2. Status: open. Tests: `cases.series.death_of_deputy_fails_resume`.

**Found by** a model testing the fixes of series, starts and restores. The [fix of bug 2762](../who-chooses-the-outset.md) names it as a limit.

**How it showed.** Rank 1 was killed while it chose for rank 0. The other five waited out `HOLDFAST_TIMEOUT`, and failed with rank 0's `Permission denied`, though four could read. It showed in 5 of 5 runs and 0 of 2 controls. Before that fix, rank 0's fault alone failed the start. The promise: a restore outlives failing ranks and nodes that cannot read.

**Cause** (read). Once the deputy has come for the question, `BootstrapRoot::ask_deputy` waits for its answer until the start's deadline, and never checks that it lives.

**Rank.** It was filed as 3, but one death fails the whole resume, as in bug 425.
