# One task that always crashed its owner killed ranks until the store was gone

Rank: 1. Status: fixed. Tests: `users.failed_tasks`, `recipes.CrashingTask`, `sim.LedgerCrashes`.

**Found by** a model testing the manual's ledger loop.

**Cause.** The ledger handed a dead owner's task to the next idle rank, without limit.

**Fix.** The task fails after two crashes, and second tries go only to ranks that the store can lose. See [failed-tasks](../failed-tasks.md).

**Test.** At b9d89b05 an exception in one task ends all six ranks.
