# A Python program that ends well drops its last background put, if an exception was handled earlier

Rank: 1. Status: fixed. Tests: `cases.checkpoints.handled_error_drops_background_put_at_exit`, `cases.checkpoints.some_way_out_hides_a_failure`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: checkpoints.h and docs/checkpoints.md: "`leave` and an exit with 0 wait for them too, and a failure makes the exit code 1." Also __init__.py: Python's exit closes, unless the program ends in an error.
With --control the child is forked after the `except` block, and the session has no error. Needs NumPy.

**Cause,** at 1a94ae0c, confirmed by the fix: `Store._at_exit` (bindings/python/holdfast/store.py) takes `sys.exc_info()` or `sys.last_value` for the program's end. A forked child inherits the exception that its parent is handling. So it calls `leave_after_error`, which neither waits for background puts nor reports them.

**Fix.** `fatal_error` counts only an exception that has come out of a child's `run`, or out of the outermost frame of a program that is not interactive. An end after an error now reports the puts that it cuts off, so even a wrong judgement is not silent. See [One verdict](../one-verdict-for-every-end.md).

**Test.** The case exits with 1 at 1a94ae0c. With the fix it exits with 0, with and without `--control`.

**Cost.** A program that catches an exception outside its `with` block exits with 1 if that cost it a put.
