# In a job that saves snapshots, a drained rank whose last background put has failed ends with 0, and prints nothing

Rank: 1. Status: fixed. Tests: `cases.checkpoints.drained_rank_exits_0_after_failed_put`, `cases.checkpoints.some_way_out_hides_a_failure`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: checkpoints.h and docs/checkpoints.md: "`leave` and an exit with 0 wait for them too, and a failure makes the exit code 1." Also __init__.py: a close that fails at exit, or in the destructor, exits with 1.
One model is in Python and one in C++; both end without `close`. With --control the job saves no snapshots, and both exit with 1. Needs g++ and NumPy.

**Cause,** at 1a94ae0c, confirmed by the fix: for such a rank `Session::close` (src/api/session.cpp) throws CLOSED before it calls `before_close_.report_failure()`. `holdfast_close_implicitly` (src/api/c_store.cpp) acts only on FAILED, and `Session::finish_background_puts` then skips a session that is closing.

**Fix.** `close` gives the verdict before it says that the rank was drained, and no later way out skips a store that is closing. See [One verdict](../one-verdict-for-every-end.md).

**Test.** The case exits with 1 at 1a94ae0c. With the fix it exits with 0, with and without `--control`.

**Cost.** Such a `close` is `FAILED`, and not `CLOSED`.
