# `retry_for` was ignored behind an uncollected error, and beyond 131,072 pending calls

Rank: 3. Status: fixed. Tests: `cases.calls.queue_ignores_retry_for`, `cases.calls.many_pending_ignore_retry_for`.

**Found** by a model following up leads.

**Cause.** A submit's wait for room counted from the queue's oldest call, which serves the 2 s bound, also where there is no such bound. And the origin's limit
on pending calls, which keeps their expiry short, applied to patient ones.

**Fix.** With `retry_for` the wait counts from the submit itself, and only the callers' room bounds the number of calls. On a guest, a call that was turned away
in its last 0.8 s now waits for its deadline instead of ending early, and a gateway no longer cuts `retry_for` to 24 hours.

**Test.** Both cases fail on e3f1ec6 and pass now.
