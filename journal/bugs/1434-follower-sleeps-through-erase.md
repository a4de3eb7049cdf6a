# A follower that waits at a log's end does not hear that the log has been erased

Rank: 3. Status: open. Test: `cases.coordination.follower_sleeps_through_erase`.

**Found by** a model [checking a lab's calls](../lab-calls-checked.md).

**How it shows.** It raises `Lost` only at its timeout, or at the next append to that name. It misses no record.

**Cause.** It waits for the length's key, and an erase ends no wait. Polling would find it, but followers must not poll. It needs a wait that an erase also ends.
