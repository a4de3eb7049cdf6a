# A task that fails its guests runs once more than `max_crashes` allows

Rank: 3. Status: fixed. Tests: `cases.coordination.failing_guests_task_runs_too_often`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** 6 of 24 tasks ran in three guests, in 3 of 4 runs. None of 24 did with `os._exit`, and none of 24 at 1a94ae0c.

**Cause.** New with the fix of bug 2036. `Session::hand_over` gives claims back after an error too, before the gateway has counted the crash.

**Fix.** A guest that ends without giving up its seat counts its own crash, in the write that frees the task. Keeping the claim instead would have held the task for its whole lease.

**Test.** With the fix the case exits with 0, with and without `--control` (one run of each).

**Cost.** None known.
