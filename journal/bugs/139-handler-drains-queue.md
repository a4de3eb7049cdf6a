# A Python signal handler that drains the queue whose submit it interrupted hangs

Rank: 2. Status: open. Tests: `cases.calls.signal_handler_hangs_draining_queue`.

**Found** by a model trying to break the fix of [bug 17](017-signal-handler-behind-batch.md), in 3 of 3 runs. e3f1ec6 has it too. It needs `retry_for`.

**Cause.** The submit's calls that have not started count as uncollected, and only the interrupted submit can start or end them.

**Not tried yet.** `collect` could leave them out while that submit runs the user's code on the same thread, as `close` does.
