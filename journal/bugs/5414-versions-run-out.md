# Nothing checked the end of a range's versions

Rank: 1. Status: fixed. Tests: `replication.OneRank.ARangeRefusesWritesBeforeItsVersionsReachTheNextGenerations`.

**Found by** a model reading the code. It was not seen on real processes.

**How it showed.** After 8 × 10^11 writes or more to one range, a version would carry into the next generation's, and could repeat.

**Cause.** `make_version` joins the two numbers without a check.

**Fix.** The primary refuses writes as `Full` from 2^34 places before the first at which any offset could carry. The message says to save a snapshot and restore it, which begins the count again. The margin is for the refusals, which take places in the log too.

**Test.** The test starts a range's log at three quarters of 2^40. It was written with the fix, and not run without it.

**Also checked.** That `finish` takes a large array's bare head as a result was out of date: `check_task_bytes` refuses it.
