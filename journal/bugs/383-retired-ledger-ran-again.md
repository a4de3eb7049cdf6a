# After a reset, a retired ledger lost its count or ran again

Rank: 1. Status: fixed. Tests: `cases.coordination.retired_ledger_runs_again_after_reset`, `recipes.TaskLedger.AnyOneKeyThatAResetSparesKeepsItRetired`, `recipes.TaskLedger.ACountThatTheFirstReleaseKeptOnlyInTheHeaderIsLostWithIt`, `cases.coordination.retired_ledger_runs_again_if_all_keys_are_reset`, `cases.coordination.restore_forgets_which_ledgers_were_reset`.

**Found by** a model testing the clients, from a lead.

**How it showed.** After `recover --reset-lost`, 32 of 300 retired ledgers gave another count, and one handed its tasks out again.

**Cause.** Only the header had the count, and a lost header reads as a new ledger. A small ledger had one seal, so two lost keys left no trace of it.

**Fix.** `retire` writes at least 8 seals, and those 8 keep a copy of the final header. After a reset, any one of the 9 keys keeps the ledger retired, with its count. A `retire` that meets a reset
begins again, and repeating it restores the lost keys. If only seals of an earlier release are left, which have no count, `progress` is `Lost`.

**Second fix.** If resets took all 9 keys, the name read as new: 59 of 1,000 ledgers ran again after 11 of 12 nodes were lost. Now a name is free only if one of its 9 keys is absent from a range
that was never reset. Otherwise opening it is `Lost`. Snapshots carry the list of those ranges. See [ledgers-after-a-reset](../ledgers-after-a-reset.md).

**Cost.** A small retired ledger leaves 9 keys, not 2. In a job that has had a reset, opening a ledger and `progress` read 8 more keys.
If a share f of the ranges was reset, a share f^9 of new names is refused.

**Test.** Both unit tests fail with the first fix undone. The last two cases fail at 3d83c52e.

**Closed by proof:** a snapshot of an earlier release does not list the ranges that its job had reset. If that reset took all of a name's keys, the snapshot is, key for key, one in which the name was never used.
To refuse that name is to refuse every new name in that data, for good. So such data is restored as it is.

That e3f1ec6 retired a small ledger with 2 keys, not 9, was [bug 3780](3780-old-retired-ledger-runs-again.md).
