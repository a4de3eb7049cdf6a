# One task that always crashed its owner killed ranks until the store was gone

Rank: 1. Status: open. Tests: `users.failed_tasks`, `recipes.CrashingTask`, `sim.LedgerCrashes`, `cases.coordination.many_bad_tasks_take_the_store`.

**Found by** a model testing the manual's ledger loop.

**Cause.** The ledger handed a dead owner's task to the next idle rank, without limit.

**Fix.** The task fails after two crashes, and second tries go only to ranks that the store can lose. See [failed-tasks](../failed-tasks.md).

**Test.** At b9d89b05 an exception in one task ends all six ranks.

**Left.** Many bad tasks whose first tries crash together still take the store. The one rule that prevents it made a sound ledger 3.9 times slower (simulated), and would hang programs whose ranks hold tasks while they meet. [failed-tasks](../failed-tasks.md#many-bad-tasks-at-once) has the attempts.
