# A `finish` that was storing its result held up those of other claims

Rank: 3. Status: fixed. Tests: `recipes.TaskLedger.AFinishThatIsBlockedHoldsUpNoOtherClaim`.

**Found by** a model that read the fix of [bug 702](702-finish-true-twice.md), which caused it.

**Cause.** All claims of a handle shared 16 locks. A call held its lock while it put a large result, or waited for that key's range.

**Fix.** Each claim has a lock of its own, for as long as a call needs it. See [bug 696](696-finish-repeated-on-new-handle.md).

**Test.** It finishes 100 claims during the put of another's result, as a signal handler would. Before the fix, one that shares the lock is refused.

**Limits.** A handle still reads and writes one page at a time, so that its threads do not conflict with each other.
