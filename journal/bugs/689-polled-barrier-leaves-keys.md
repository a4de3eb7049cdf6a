# A barrier that was polled with short timeouts left two keys, not one

Rank: 3. Status: fixed. Tests: `cases.coordination.polled_barrier_leaves_keys`, `recipes.JobBarrier.ItLeavesOneKeyWheneverItOpensInAnothersCall`.

**Found by** a model testing the clients, as a lead. With 22 ranks that polled, 200 barriers left 356 keys. With 6 ranks, or with none polling, they left one each.

**Cause.** A rank wrote the hint, or made its counter anew, after the deciding rank had erased those. Its call then timed out, and its next call knew nothing of that.

**Fix.** A rank that makes such a key then reads whether the barrier is open, and if so erases the key. That replaces two special cases.

**Cost.** The first rank of each 20 to arrive makes one more get, and a rank that writes the hint waits for that put and one get. A rank that dies before its erases still leaves those keys.
