# A `close` that fails in one of Python's exit handlers leaves the exit code at 0

Rank: 1. Status: fixed. Tests: `cases.checkpoints.some_way_out_hides_a_failure`.

**Found by** a model fixing the ends of stores, by asking who else is told of a failure and cannot act.

**How it showed.** With `atexit.register(store.close)`, a failed background put or last snapshot prints a traceback, and the process exits with 0.

**Cause.** The failure counted as told once `close` had raised it. Python ignores an exit handler's exception.

**Fix.** Once the main thread has ended, such a `close` also changes the exit code (`fail_if_exiting`), as one in C's handlers does.

**Test.** Python's way `close_at_exit`: its four cells with a failure exit with 0 at 1a94ae0c, and with 1 now.

**Cost.** The failure is printed twice.
