# A barrier that was polled with short timeouts never opened

Rank: 2. Status: fixed. Tests: `cases.coordination.polled_barrier_never_opens`, `recipes.JobBarrier.ItOpensForTheLastRankWhateverItsTimeout`, `recipes.JobBarrier.TheLastRankDoesNotWaitForItsTurnToLook`.

**Found by** a model testing the ensemble calls.

**How it showed.** All had arrived, and the last rank's calls of 1 s each ended `Timeout`.

**Cause.** The n-th rank looked only after n quarter-seconds, counted afresh in each call.

**Fix.** A rank looks before it gives up, and soon after an arrival that completes its counter. The unit tests fail on the old code.

**Cost, limits and options.** A full look reads 800 counters at 16,000 ranks. So a key says which was last found lacking, and a look reads that one
first. This was not measured at that size.
