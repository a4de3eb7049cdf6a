# An index of `numpy.True_` reads row 1

Rank: 1. Status: fixed. Tests: `cases.arrays.numpy_true_as_index_reads_row_1`.

**Found by** a model testing the languages, as a lead.

**Cause.** In NumPy 1.24 a `numpy.bool_` has `__index__`, and only Python's `bool` was refused.

**Fix.** Both are refused.

**Test.** The case shows the fault at 1a94ae0c, and now passes.

**Cost.** None.
