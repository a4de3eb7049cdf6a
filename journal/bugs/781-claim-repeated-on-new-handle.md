# A claim that ended `Unknown` stranded its task if it was repeated through a new handle

Rank: 2. Status: fixed. Tests: `recipes.TaskLedger.TheRepeatOfAClaimThroughANewHandleStrandsNoTask`.

**Found by** the model that fixed [bug 696](696-finish-repeated-on-new-handle.md), which looked for the same mistake elsewhere. A program that catches the error outside
`for task in store.ledger(...)`, and begins that loop again, opens a new handle.

**Cause.** The fix of [bug 94](094-unknown-claim-strands-task.md) kept the claim in the handle. The task belonged to a rank that is up, so only its lease freed it.

**Fix.** The store keeps such claims, by their ledger's name (`UntoldClaims`).

**Test.** It fails before the fix, as the last task waits for its lease.

**Cost.** A store keeps up to 65,536 of them. Those of a guest that closes are left to their leases, like its other tasks.
