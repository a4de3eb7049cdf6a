# A background put fails, `close` times out on the other ranks, and nothing ever tells of the put

Rank: 1. Status: fixed. Tests: `cases.checkpoints.timed_out_close_hides_failed_background_put`, `cases.checkpoints.some_way_out_hides_a_failure`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** A rank that finishes early closes with a timeout. It hears only "not every rank called close in time, so this one is leaving", which is harmless, frees the store and exits with 0. Its last step, which ended `Full` before the close, is not saved.
Promise: checkpoints.h, the error comes from the next put, the wait, "or else holdfast_close, as FAILED", and "holdfast_free and an exit with 0 ... print a failure to stderr, and the process then exits with 1".

**Cause,** at 1a94ae0c, confirmed by the fix: Session::close in src/api/session.cpp asks before_close_ for a failure only if the job has closed, and finish_background_puts returns at once when closing_ is set. The control frees the store with no close. Any word of the put, or another exit code, is no fault.

**Fix.** A failure stays until somebody has been told. A `close` that times out leaves it to the next `close`, the freeing or the exit. See [One verdict](../one-verdict-for-every-end.md).

**Test.** The case exits with 1 at 1a94ae0c. With the fix it exits with 0, with and without `--control`.

**Cost.** A put that the timeout cut off makes the exit code 1.
