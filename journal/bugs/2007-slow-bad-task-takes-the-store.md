# One ledger task that outlasts its lease and then crashes its owner kills every rank

Rank: 1. Status: fixed. Tests: `cases.coordination.slow_bad_task_takes_the_store`, `sim.LedgerCrashes`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** Promise: docs/ensembles.md ("A task is set aside once two of its owners have crashed") and ensemble.h ("a second try waits for a rank that the store could do without"), both in docs/ensembles.md. That page warns only of many bad tasks at once.
It passes if a rank is left which reads all keys that were stored before. The control has the same task, with a lease that outlasts it. It needs nothing special.

**Cause** (read; the effect is shown): `Takeovers::weigh` in src/recipes/ledger_takeovers.cpp answers kTake whenever no earlier owner has crashed or is silent. So a takeover after a lease passes by the list of second tries, however many ranks already run the task. Bug 1120 left this.

**Fix.** A takeover from a rank that is up is a second try. It enters the job's list, and every rank that still runs the task counts as about to crash. A job too small to spare two ranks still allows one such takeover at a time, if that can lose no data. See [failed-tasks](../failed-tasks.md).

**Test.** The case fails at 1a94ae0c. With the fix 3 of 8 ranks died, and all 200 keys were read, in both of two runs.

**Cost.** If as many ranks hang in one task as the store can spare, two in a small job, no further rank takes it. A guest does, and so does one of those ranks that comes back to its loop. A takeover after a lease makes a few more calls.
