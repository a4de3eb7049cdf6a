# If a rank is late, the look at the series' last store outlasts the start, and ranks blame the list of ranks

Rank: 3. Status: partly fixed. Tests: `cases.series.wait_for_series_outlasts_the_start`.

**Found by** a model that tried to break the first fix of [bug 844](844-chained-job-is-refused.md).

**How it showed.** With a timeout of 8 s and one rank 6.5 s late, rank 0 failed after 11 s and named the store that held the series. Rank 1 failed at 8 s with "some had yet to take the list of ranks". Any wait of over 10 s logged that line too.

**Cause.** Rank 0 looks at the series once all ranks have arrived, and does not count that against the start's deadline. Meanwhile it gives the list of ranks as what it waits for.

**Fix.** The wait of half the timeout is gone: see [bug 845](845-waiting-job-cuts-in-between-stages.md).

**Still open,** for lack of time. The look itself takes up to 3 s at a store that runs, and 5 s at a silent one. If the last rank arrives that close to the deadline, the messages still differ: rank 0 now fails after 9 s in the same case.
