# One task that always crashed its owner killed ranks until the store was gone

Rank: 1. Status: fixed. Tests: `users.failed_tasks`, `recipes.CrashingTask`, `sim.LedgerCrashes`, `cases.coordination.many_bad_tasks_take_the_store`.

**Found by** a model testing the manual's ledger loop.

**Cause.** The ledger handed a dead owner's task to the next idle rank, without limit.

**Fix.** The task fails after two crashes, and second tries go only to ranks that the store can lose. See [failed-tasks](../failed-tasks.md).

**Test.** At b9d89b05 an exception in one task ends all six ranks.

**Fixed later: deaths that come in waves.** Once ranks have died in two domains, a storer begins no first try while its crash would stop a range or endanger a block, and repair can still change that (`SecondTries::awaits_repair`).
It waits at most until repair has stood still for 60 s. A calm job makes no call for this. The cost is a pause after scattered failures of hardware. `recipes.CrashingTask.AFirstTryWaitsForRepairOnlyAfterDeathsInTwoDomains` shows the wait.
The simulated figures for this rule are those of its prototype, and were not taken again.

**Closed by proof:** many bad tasks whose first tries crash together still take the store, and no store could prevent that.

1. Until its first crash, a ledger of bad tasks makes the same calls as one of sound tasks. So whatever lets sound tasks run in all ranks at once lets bad ones too.
2. A program may have each rank claim a task and then meet the others. A ledger that holds back any first try hangs that sound program. It also made others 3.9 times slower ([simulated](../failed-tasks.md#many-bad-tasks-at-once)).
3. So all ranks may hold a task at once, and it is then the program's own code that kills them. It could do so with no ledger, and data that is only in their memory cannot outlive them.

The ledger's own part was to pass a deadly task round, and that is fixed.

**Test of the proof.** `many_bad_tasks_take_the_store` crashes all eight ranks in their first tasks. No later call may succeed or find a key absent, and `holdfast run` must exit with 137.
The same crashes in eight guests must lose no key and no result, and each task must be finished once. The case used to demand that the store survive, which 1 to 3 rule out.
