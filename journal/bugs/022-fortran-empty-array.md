# Fortran refused an empty array such as `z(5:2)`

Rank: 3. Status: partly fixed. Tests: `cases.calls.fortran_refuses_empty_array`, `cases.calls.fortran_assumed_size_passes_for_empty`, `users.calls`.

**Found** by a model following up leads.

**Cause.** gfortran passes a negative extent, which the binding took for an assumed size.

**Fix.** A negative extent counts as 0. The suggested rule, that only -1 means an assumed size, is wrong for gfortran 12: `y(5:*)` arrives with -5, and would
have been stored as empty. Calls that take any rank ask Fortran's `size` as well. `put`, `put_if` and `get_into` cannot be given an assumed size.

**Test.** The case fails on e3f1ec6 and passes now.

**Left.** gfortran marks an assumed size by an upper bound of -1, and so gives `z(1:-1)` and `y(1:*)` the same descriptor, and likewise `z(0:-1)` and `y(0:*)`.
`put_array` and the other calls of any rank refuse the first two, and take the last two as empty.
