# A `break` out of a generator that holds the store drops the last background put, and the exit code is 0

Rank: 1. Status: fixed. Tests: `cases.checkpoints.break_from_generator_drops_background_put`, `cases.checkpoints.some_way_out_hides_a_failure`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: checkpoints.h and __init__.py; checkpoints.h lets only "an end after an error" skip the wait, and docs/checkpoints.md has an exit with 0 wait for background puts or make the code 1. docs/api.md says only that a `with` block leaves after an exception, and `leave` is promised to wait too.
With --control the generator runs to its end, at the same step. Needs NumPy.

**Cause,** at 1a94ae0c, confirmed by the fix: `Store.__exit__` (bindings/python/holdfast/store.py) excuses only `SystemExit(0)`. It takes the `GeneratorExit` by which Python ends a generator for a failure, and calls `leave_after_error`.

**Fix.** `GeneratorExit` makes the store `leave`, which awaits the puts. It does not close, as a generator is also ended when its caller fails, and other ranks may then be waiting for this one. See [One verdict](../one-verdict-for-every-end.md).

**Test.** The case exits with 1 at 1a94ae0c. With the fix it exits with 0, with and without `--control`.

**Cost.** None known.
