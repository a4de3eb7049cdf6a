# After a reset, the handle of an erased ledger still works on the next one of its name

Rank: 1. Status: fixed. Tests: `cases.coordination.old_handle_works_on_next_ledger_after_reset`, `recipes.SharedClaim.AnEraseBeforeAnyCallOfAWorkerLeavesTheNextLedgerUntouched`, `recipes.SharedClaim.AHandleTellsAResetOfTheHeaderFromAnErase`.

**Found by** the model that fixed bug 2195, of which it is the rest.

**Cause.** A reset may take a ledger's header, and whoever opens it next draws another ID. So a handle that has not seen its header since a reset accepts any.
The check is also apart from the write: a process that pauses between the two, for a whole erase and a new open, can mark one page of the next ledger as done, or retire it. That was read, not shown.

**Fix.** A ledger's keys have its ID in their names, and copies of the header carry the ID through a reset. See [ledger-keys](../ledger-keys.md).

**Test.** The case failed before, and passes. One unit test erases and remakes the ledger before each plain call of a worker that also retires it.

**Cost.** 16 to 1,024 more keys until a ledger is retired, and as many puts to make it. If a reset takes the header and its first 16 copies, handles are `Lost`, and the ledger begins afresh.
