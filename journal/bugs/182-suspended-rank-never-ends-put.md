# A suspended rank's `put_array` of over 10 s began again for ever

Rank: 2. Status: fixed. Tests: `cases.arrays.suspended_rank_never_ends_large_put_array`, `recipes.LargeArray.ASuspendedWriterThatGetsOnKeepsItsChunks`.

**Found by** a model testing the clients.

**How it showed.** Across one cut link it neither ended nor failed.

**Cause.** The collector gave up the uploads of any rank that was down, though its note was being renewed.

**Fix.** Unless the rank is dead, its note must also stand still for 4 s. The unit test fails on the old code.

**Cost, limits and options.** Writers renew every second instead of every five, and each rank reads its slot every 6 s instead of 10, to keep the
manual's 10 s.
