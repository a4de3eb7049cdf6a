# `exit(256)` drops a background put, and the exit code is 0

Rank: 1. Status: fixed. Tests: `cases.checkpoints.some_way_out_hides_a_failure`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** The step was missing, and the parent saw a success.

**Cause.** The exit handler took every status but 0 for one that tells of the failure. The parent sees only its lowest byte.

**Fix.** An untold failure turns every multiple of 256 into 1, also for `quick_exit` and children of multiprocessing.

**Test.** The table's way `hasty_256` exits with 0 and no step at 1a94ae0c, and passes with the fix.

**Cost.** None known.
