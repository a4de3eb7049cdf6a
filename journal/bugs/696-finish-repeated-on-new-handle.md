# A `finish` that ended `Unknown` and is repeated through a new handle is true for nobody

Rank: 1. Status: open. Tests: `cases.ensemble.finish_repeated_on_new_handle_is_true_for_nobody`.

**Found by** a model that tried to break the fix of [bug 702](702-finish-true-twice.md), which caused it. That fix stays, as its bug needs no fault.

**Cause.** Only the handle whose call failed knows that the next is a repeat.

**Tried.** A claim's ID carried bits of its handle, and any other handle took a slot that this claim had finished for its win. The case then passed, but a copy of a claim that had won was true again through another handle
(`recipes.TaskLedger.ASecondFinishOfAClaimIsFalseAndChangesNothing`). It was taken back.

**What is left to try.** The failed call could mark the caller's claim, so that the mark travels with it to the next handle.
