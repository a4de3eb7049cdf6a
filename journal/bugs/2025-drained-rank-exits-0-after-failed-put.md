# In a job that saves snapshots, a drained rank whose last background put has failed ends with 0, and prints nothing

Rank: 1. Status: open. Tests: `cases.checkpoints.drained_rank_exits_0_after_failed_put`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: checkpoints.h and docs/checkpoints.md: "`leave` and an exit with 0 wait for them too, and a failure makes the exit code 1." Also __init__.py: a close that fails at exit, or in the destructor, exits with 1.
One model is in Python and one in C++; both end without `close`. With --control the job saves no snapshots, and both exit with 1. Needs g++ and NumPy.

**Cause** (read): for such a rank `Session::close` (src/api/session.cpp) throws CLOSED before it calls `before_close_.report_failure()`. `holdfast_close_implicitly` (src/api/c_store.cpp) acts only on FAILED, and `Session::finish_background_puts` then skips a session that is closing.
