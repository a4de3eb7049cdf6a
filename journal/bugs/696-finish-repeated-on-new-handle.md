# A `finish` that ended `Unknown` and is repeated through a new handle is true for nobody

Rank: 1. Status: fixed. Tests: `cases.coordination.finish_repeated_on_new_handle_is_true_for_nobody`, `recipes.TaskLedger.TheRepeatOfAFinishThroughANewHandleIsTrueOnce`, `recipes.TaskLedger.AClaimThatIsMarkedAsUntoldIsTrueOnceInItsOwnClientOrAnother`.

**Found by** a model that tried to break the fix of [bug 702](702-finish-true-twice.md), which caused it.

**Cause.** Only the handle whose call failed knew that the next is a repeat.

**Fix.** The store keeps the record of a failed call, with its write's ticket, for all its handles (`FinishTurns`). It also runs the calls of one claim in turn, with a lock for that claim alone.
The failed call marks the caller's claim too, in the lowest bit of its private ID, so a store that has no record takes the call for a repeat. A store that has one goes by that, so a copy of a marked claim is not true again.
e3f1ec6's header already has `finish` write to the claim.

**Test.** The case fails before the fix for a new handle, for a copy of the claim, and for a new store.

**Cost.** One small allocation in each `finish`. A store keeps the records of its last 65,536 claims with a failed call.

**Limits.** Another store has only the mark and the page. So it gives 0 for an unmarked copy of the claim, or once the ledger is retired. That a claim could be true in two stores was bug 2047.

That limit was examined again, and stands. A winner that dies just after hearing "true" leaves the same store as one that dies just before, so a process with an unmarked copy must be told the same in both cases.

**Tried.** A claim's ID carried bits of its handle, and any other handle took a slot that this claim had finished for its win. The case then passed, but a copy of a claim that had won was true again through another handle
(`recipes.TaskLedger.ASecondFinishOfAClaimIsFalseAndChangesNothing`). It was taken back.
