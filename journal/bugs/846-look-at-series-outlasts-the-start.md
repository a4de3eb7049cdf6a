# If a rank is late, the look at the series' last store outlasts the start, and ranks blame the list of ranks

Rank: 3. Status: fixed. Tests: `cases.series.wait_for_series_outlasts_the_start`.

**Found by** a model that tried to break the first fix of [bug 844](844-chained-job-is-refused.md).

**How it showed.** With a timeout of 8 s and one rank 6.5 s late, rank 0 failed after 11 s and named the store that held the series. Rank 1 failed at 8 s with "some had yet to take the list of ranks". Any wait of over 10 s logged that line too.

**Cause.** Rank 0 looked at the series once all ranks had arrived, and did not count that against the start's deadline. Meanwhile it gave the list of ranks as what it waited for.

**Fix.** The wait of half the timeout is gone: see [bug 845](845-waiting-job-cuts-in-between-stages.md).

**Second fix.** The look itself still took up to 3 s at a store that runs, and 5 s at a silent one. It now ends at the start's deadline. A silence that is cut short gives no right to the series, so that start fails and says why.
Meanwhile rank 0 tells the others that it is asking about the series. The case fails before and passes after.

**Cost.** None for a start that has time left.
