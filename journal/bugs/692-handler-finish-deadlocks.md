# A signal handler's `finish` hung its process for good, if another thread was finishing a task

Rank: 2. Status: fixed. Tests: `cases.processes.handler_finish_deadlocks_with_thread`.

**Found by** a model that tried to break the fix of [bug 702](702-finish-true-twice.md), which caused it. It needs a stall of over 2 s.

**Cause.** `finish` takes its claim's lock, and then the ledger's. A handler that had interrupted `renew` held the ledger's already, and waited for the claim's, whose holder waited for the ledger's.

**Fix.** A handler whose thread holds a lock does not wait for a claim's. It is refused with `Unavailable`, as the manual says (`CallMutex::lock_first`).

**Cost.** None. The first fix took the ledger's lock once more in each `finish`, until [bug 696](696-finish-repeated-on-new-handle.md) was fixed.
