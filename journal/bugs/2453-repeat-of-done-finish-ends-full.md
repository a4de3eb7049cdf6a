# In a full store, the repeat of a finish that has happened ends Full

Rank: 3. Status: fixed. Tests: `cases.coordination.repeat_of_done_finish_ends_full`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** A finish ends `Unknown` but happens, and the store fills. Each repeat ends `Full`, in 6 of 6 runs and 0 of 3 controls. It passes at 1a94ae0c. The promise: after an error, the repeat of the winning finish is true.

**Cause.** New with the fix of bug 2047. A repeat must now sign the slot, which makes the page a few bytes longer.

**Fix.** The signature has 28 bits, seven in each of four numbers that a finished slot leaves at 0. Each takes one byte either way, so signing does not grow the page.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** Two stores' signatures agree by a chance of 1 in 2^27, and not 2^31.
