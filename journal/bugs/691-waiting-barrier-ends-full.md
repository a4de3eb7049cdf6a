# Ranks that waited at a barrier ended `Full` if the store filled meanwhile

Rank: 3. Status: fixed. Tests: `cases.coordination.waiting_barrier_ends_full`, `recipes.JobBarrier.ARankThatHasArrivedNeedsNoRoomToWait`.

**Found by** a model that tried to break the fix of [bug 689](689-polled-barrier-leaves-keys.md), which caused it. It takes over 20 ranks.

**Cause.** A rank now waited for its put of the hint, and passed that put's error on.

**Fix.** The error is ignored again, as the hint only saves reads.

**Cost.** None.
