# A close in Python's atexit turns a failed save into exit code 0

Rank: 1. Status: fixed. Tests: `cases.snapshots.python_atexit_close_hides_failed_last_save`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** With `atexit.register(store.close)`, three ranks whose last snapshot failed, and a guest whose background put failed, exited with 0 in 2 of 2 runs. Without the handler all exited with 1, in 2 of 2.

**Cause.** `Session::give_verdict` knows only C's exit handlers, and Python's run earlier. The failure counts as told, Python ignores the exception, and the implicit close has nothing left to report.

**Fix.** `Store.close` passes a failure to the exit if Python is exiting. That came with another fix, after the tester's runs. The checkpoints' `wait` and puts now do the same for an earlier put's failure.

**Test.** With the fix the case exits with 0, with and without `--control` (one run of each).

**Cost.** None known.
