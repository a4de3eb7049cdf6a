# A large `put_array` keeps a failed put's chunks that differ, and have the same hash

Rank: 1. Status: fixed. Tests: `cases.arrays.chunk_stands_for_one_of_same_hash`, `recipes.LargeArray.AChunkOfAFailedPutIsNotTakenForAnotherOfTheSameHash`.

**Found by** a model that traced bug 2058's cause through the code, at 1a94ae0c.

**Cause.** `check_chunks` compared XXH3-64.

**Fix.** A put that fails takes a `SecretHash` of the chunks that it has stored.

**Test.** The case shows the fault at 1a94ae0c, and passes now.

**Cost.** One pass over those chunks at the failure. None for a put that succeeds.
