# A child of `multiprocessing` whose background put has failed calls `leave`, and exits with 0

Rank: 1. Status: fixed. Tests: `cases.checkpoints.child_that_leaves_exits_0_after_failed_put`, `cases.checkpoints.some_way_out_hides_a_failure`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: checkpoints.h, and docs/checkpoints.md: "`leave` and an exit with 0 wait for them too, and a failure makes the exit code 1." It is the rest of bug 1430.
The put fails because another handle has resumed. With --control the child calls `close` instead, or only returns, and exits with 1. Needs NumPy.

**Cause,** at 1a94ae0c, confirmed by the fix: `Session::finish_background_puts` (src/api/session.cpp) hands the failure to `fail_at_exit` (src/api/process_exit.cpp), which changes the code only from one of C's exit handlers. A child that was forked ends by `os._exit`, and runs none. `Store.leave` (bindings/python/holdfast/store.py) also cancels the finalizer that would have called `sys.exit(1)`.

**Fix.** After every end that returns no error, Python asks the library whether a failure was printed (`holdfast_will_fail_at_exit`), and if so gives a child the status 1 itself. See [One verdict](../one-verdict-for-every-end.md).

**Test.** The case exits with 1 at 1a94ae0c. With the fix it exits with 0, with and without `--control`.

**Cost.** None known.
