# A Python signal handler that drained the queue whose submit it had interrupted hung

Rank: 2. Status: fixed. Tests: `cases.processes.signal_handler_hangs_draining_queue`.

**Found** by a model trying to break the fix of [bug 17](017-signal-handler-behind-batch.md), in 3 of 3 runs. e3f1ec6 has it too. It needs `retry_for`.

**Cause.** The submit's calls that had not started counted as uncollected, and only the interrupted submit can start or end them.

**Fix.** On the thread of that submit, `collect` leaves them out, as `close` does. They start once the handler has returned, and are collected as usual. Other
threads still wait for them.

**Test.** The case fails before the fix and passes now.
