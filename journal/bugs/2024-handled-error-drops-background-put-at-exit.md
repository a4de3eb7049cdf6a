# A Python program that ends well drops its last background put, if an exception was handled earlier

Rank: 1. Status: open. Tests: `cases.checkpoints.handled_error_drops_background_put_at_exit`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: checkpoints.h and docs/checkpoints.md: "`leave` and an exit with 0 wait for them too, and a failure makes the exit code 1." Also __init__.py: Python's exit closes, unless the program ends in an error.
With --control the child is forked after the `except` block, and the session has no error. Needs NumPy.

**Cause** (read): `Store._at_exit` (bindings/python/holdfast/store.py) takes `sys.exc_info()` or `sys.last_value` for the program's end. A forked child inherits the exception that its parent is handling. So it calls `leave_after_error`, which neither waits for background puts nor reports them.
