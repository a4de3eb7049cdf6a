# In a job that saves itself, barriers and ledgers waited for a rank 0 that had called `close`

Rank: 2. Status: fixed. Tests: `cases.coordination.saver_in_close_blocks_barrier`.

**Found by** a model testing the operator's tools, and a model testing the clients.

**How it showed.** The job deadlocked, with no fault.

**Cause.** The saver held its `close` back from the council, so it never counted as finished.

**Fix.** It [no longer does](../last-snapshot.md).

**Cost.** None is known.
