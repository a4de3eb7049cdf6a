# Some exit handlers swallow a background put's failure, and the exit code stays 0

Rank: 1. Status: fixed. Tests: `cases.checkpoints.exit_handler_hides_failed_put`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** A `close` in a handler of `quick_exit`, and the checkpoints' wait in that or in one of `exit`, gave 0 in 3 of 3 runs. A `close` in a handler of `exit` gave 1, in 3 of 3.

**Cause.** `is_exiting` does not know `quick_exit`, and `OpenCheckpoints::report_failure` does not ask it.

**Fix.** `is_exiting` also looks for `quick_exit` on the stack, and each call that returns a background put's failure asks it.

**Test.** With the fix the case exits with 0, with and without `--control` (one run of each).

**Cost.** One more walk of the stack when a failure is reported.
