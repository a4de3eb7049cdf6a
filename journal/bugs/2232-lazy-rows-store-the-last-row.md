# A sequence that gives its rows in one buffer is stored with the last row in every place

Rank: 1. Status: fixed. Tests: `cases.languages.python_value_reads_back_changed`.

**Found by** a model looking for bug 2054's mistake elsewhere.

**Cause.** `put_array` and the checkpoints made a list of the rows before NumPy read any. So did `put_many` with a plain list of pairs that fill one buffer as they are unpacked, or of objects that do so in `__buffer__` (`tests/science/test_own_buffers.py`).

**Fix.** Whatever the user's code has made is copied before the next is asked for.

**Test.** The case shows the fault at 1a94ae0c, and now passes.

**Cost.** One more copy of such rows.
