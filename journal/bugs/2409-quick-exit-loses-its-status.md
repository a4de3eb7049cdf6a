# A failed background put turns any status of quick_exit into 1

Rank: 3. Status: fixed. Tests: `cases.checkpoints.quick_exit_loses_its_status`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** `quick_exit(3)` gave 1 in 2 of 2 runs. `exit(3)` gave 3 in 2 of 2, and so did `quick_exit(3)` at 1a94ae0c. With the job paused, one such `quick_exit(3)` also took 42 s, against 0.1 s there.

**Cause.** New with the fix of bug 2028. `end_all_stores_quickly` does not know the status, and calls `quick_exit(1)` in any case.

**Fix.** glibc passes the status to these handlers as their second argument. So only `quick_exit(0)` awaits puts, and only a status that reads as 0 becomes 1.

**Test.** With the fix the case exits with 0, with and without `--control` (one run of each).

**Cost.** With another C library the status is still taken for 0.
