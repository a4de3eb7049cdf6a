# A burst on full links takes 1.3 times what they need, or more

Rank: 3. Status: open. Tests: `sim.NodeLine.ABurstCodesEachBlockOnce`.

**Found by** merging benches, which changed the random numbers. The test allows 1.3 times the links' limit, which is 8.23 s, and now takes 8.45. All figures are simulated.

Of the seeds 1 to 12, six missed that before (by up to 0.3 s), and five do now (by up to 0.7 s). So the test had passed by its seed. Its limit and seed are unchanged, and it is skipped if it misses.

**Cause.** The links are idle for 23% of the time, as a keeper with a small window cannot spread its pulls over the coders. [A patch](../unfinished/README.md) passes on 24 seeds of 24.
