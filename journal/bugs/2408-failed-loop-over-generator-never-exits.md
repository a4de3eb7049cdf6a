# A rank that fails in a loop over a generator hangs in a full store, with no traceback

Rank: 2. Status: fixed. Tests: `cases.leaving.failed_loop_over_generator_never_exits`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** Five failed ranks of ten still ran after 30 s, in 2 of 2 runs. All exited with 1 in 2 of 2 if the generator itself raised, and in 2 of 2 at 1a94ae0c.

**Cause.** New with the fix of bug 2023. `Store.__exit__` answers `GeneratorExit` with an orderly `leave`, which has no limit, while the caller's exception is on its way up.

**Fix.** After `GeneratorExit` the store awaits its background puts, and then leaves as after an error, as 1a94ae0c did. Telling a `break` from a failure would take a look at the caller's bytecode.

**Test.** With the fix the case exits with 0, with and without `--control` (one run of each).

**Cost.** A `break` in a full store hands over for only 5 s, and then keeps only last copies, as at 1a94ae0c.
