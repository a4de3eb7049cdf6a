# In a full store, the repeat of a finish that has happened ends Full

Rank: 3. Status: open. Tests: `cases.coordination.repeat_of_done_finish_ends_full`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** A finish ends `Unknown` but happens, and the store fills. Each repeat ends `Full`, in 6 of 6 runs and 0 of 3 controls. It passes at 1a94ae0c. The promise: after an error, the repeat of the winning finish is true.

**Cause.** New with the fix of bug 2047. A repeat must now sign the slot, which makes the page a few bytes longer.
