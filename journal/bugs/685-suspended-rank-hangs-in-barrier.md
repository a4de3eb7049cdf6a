# A suspended rank never passed a barrier once all others had called `close`

Rank: 2. Status: fixed. Tests: `cases.coordination.suspended_rank_hangs_in_barrier`, `recipes.JobBarrier.ItOpensForASuspendedRankThatAloneStillWaits`.

**Found by** a model testing the core, with one link cut.

**Cause.** Only a working rank would decide, and none was left.

**Fix.** That condition is deleted. Any rank may decide, as none does so on a view that is older than its reads ([bug 380](380-barrier-left-out-restarted-rank.md)).

**Cost.** A suspended rank reads the counters now and then, like any other that waits.
