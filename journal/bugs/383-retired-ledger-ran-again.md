# After a reset, a retired ledger lost its count or ran again

Rank: 1. Status: open. Tests: `cases.coordination.retired_ledger_runs_again_after_reset`, `recipes.TaskLedger.AnyOneKeyThatAResetSparesKeepsItRetired`, `recipes.TaskLedger.ACountThatTheFirstReleaseKeptOnlyInTheHeaderIsLostWithIt`, `cases.coordination.retired_ledger_runs_again_if_all_keys_are_reset`.

**Found by** a model testing the clients, from a lead.

**How it showed.** After `recover --reset-lost`, 32 of 300 retired ledgers gave another count, and one handed its tasks out again.

**Cause.** Only the header had the count, and a lost header reads as a new ledger. A small ledger had one seal, so two lost keys left no trace of it.

**Fix.** `retire` writes at least 8 seals, and those 8 keep a copy of the final header. After a reset, any one of the 9 keys keeps the ledger retired, with its count. A `retire` that meets a reset
begins again, and repeating it restores the lost keys. If only seals of an earlier release are left, which have no count, `progress` is `Lost`.

**Limit.** If a reset takes all 9 keys, nothing tells the name from a new one, so no rule can refuse it without refusing new ledgers. Keys are spread by their hash: if an eighth of
the ranges is lost, the chance is 8^-9, under 1 in 10^8, by calculation.

**Cost.** A small retired ledger leaves 9 keys, not 2. In a job that has had a reset, opening a ledger and `progress` read 8 more keys.

**Test.** Both unit tests fail with the fix undone.

**Open,** for that limit, which is likely once most nodes are lost.
