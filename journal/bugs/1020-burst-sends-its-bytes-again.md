# In a burst of large puts the links carried the same bytes again and again

Rank: 2. Status: fixed. Tests: `sim.BlockBursts.AStoreThatIsNearlyFullIsOverwritten`, `sim.BlockBursts.HoldersThatHadAllOfALatePutKeepIt`, `sim.BlockBursts.GetsCrossEachLinkOnceAndKeepItBusy`.

On 256 ranks, 60 GiB in blocks of up to 8 MiB were never stored. A model testing stress reproduced it on 48 ranks.

**Cause.** A holder kept only 16 MiB of the puts that ran out of time, and nothing if it had all of the value and a later holder had not.
It also dropped the pieces that were on their way at the deadline. Origins then paused for up to 10 s.

**Fix.** Holders keep all of it, within half of their free budget. See [bursts.md](../bursts.md).
