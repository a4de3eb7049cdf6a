# A rank's forked child hangs when it exits, if both are process 1 of their PID namespaces

Rank: 2. Status: fixed. Tests: `cases.processes.forked_process_1_hangs_at_exit`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** The rank is its container's first process, and runs a step in a sandbox: unshare(CLONE_NEWPID) and fork. The child makes no call, and ends with exit(0). It never goes, so the rank waits for ever.
Promise: holdfast.h and the manual (a forked child has no part in its parent's store).
With --control the child stays in the rank's namespace, and so has another number.

**Cause,** at 1a94ae0c, confirmed by the fix: Session::forked in src/api/session.cpp compares getpid() with the parent's. The child takes the store for its own, and at exit waits for a rank's thread that it does not have. fork_depth() in src/runtime/descriptor.cpp counts forks, and is right.

**Fix.** `Session::forked` also compares the count of forks. See [One verdict](../one-verdict-for-every-end.md).

**Test.** The case exits with 1 at 1a94ae0c. With the fix it exits with 0, with and without `--control`.

**Cost.** One more atomic load in a check that calls make.
