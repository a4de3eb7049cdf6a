# A signal handler's exception in a ledger's `for` drops the task that was just claimed

Rank: 2. Status: open. Tests: `cases.ensemble.interrupted_claim_strands_task`.

**Found by** a model that tried to break the fix of [bug 704](704-signal-loses-results.md), for 23 to 37 of 2,000 tasks. e3f1ec6 has it too.

**Cause.** Python's `Ledger.__next__` keeps no claim if the handler raises as the native call returns. The task belongs to a rank that is up, so only its lease frees it.

**Not fixed.** No fix was tried.
