# A repeated `put_array` or `get_array` began with its first chunk, so a burst of them never ended

Rank: 2. Status: fixed. Tests: `recipes.RepeatedPut.*`, `recipes.LargeArray.AReadAsksAgainOnlyForAChunkThatWasArriving`.

A model testing stress had 20 ranks put 100 MB each. After three times what the links needed, 2 or 3 arrays were stored.

**Cause.** One late chunk failed the call, which then erased the others.

**Fix.** The upload stays open for the writer's next put of that key, and a read asks again for a slow chunk. See [bursts.md](../bursts.md#arrays).
