# A signal handler's exception in a ledger's `for` drops the task that was just claimed

Rank: 2. Status: fixed. Tests: `cases.coordination.interrupted_claim_strands_task`.

**Found by** a model that tried to break the fix of [bug 704](704-signal-loses-results.md), for 23 to 37 of 2,000 tasks. e3f1ec6 has it too.

**Cause.** Python's `Ledger.__next__` keeps no claim if the handler raises as the native call returns. The task belongs to a rank that is up, so only its lease frees it.

**Fix.** The native call puts the claim in a list. If an exception follows, `__next__` gives the claim back to the store (`holdfast_ledger_give_back`). The next claim, through any handle,
returns it if it still stands, as after [bug 781](781-claim-repeated-on-new-handle.md).

**Test.** The case fails before the fix, with 29 tasks left. It now also opens new handles.

**Cost.** One get for a claim that was given back.

**Limits.** An exception that comes once `__next__` has returned is in the program's own code, like one in the loop's body. Python 3.9 may also run a handler between the end of the `try` and the return.
