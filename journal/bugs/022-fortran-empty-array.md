# Fortran refused an empty array such as `z(5:2)`

Rank: 3. Status: partly fixed. Tests: `cases.calls.fortran_refuses_empty_array`, `cases.calls.fortran_refuses_extent_of_minus_one`, `users.calls`.

**Found** by a model following up leads.

**Cause.** gfortran passes a negative extent, which the binding took for an assumed size.

**Fix.** A negative extent counts as 0. The suggested rule, that only -1 means an assumed size, is wrong for gfortran 12: `y(5:*)` arrives with -5, and would
have been stored as empty. Calls that take any rank ask Fortran's `size` as well. `put`, `put_if` and `get_into` cannot be given an assumed size.

**Test.** The case fails on e3f1ec6 and passes now.

**Left.** gfortran marks an assumed size by an upper bound of -1, which some empty arrays have too.

- `put_array` and the other calls of any rank refuse `z(1:-1)` and `z(5:3)`.
- They take an assumed-size `y(0:*)` for empty, and so replace the stored array and say OK (`cases.calls.fortran_assumed_size_is_stored_empty`, from a model testing this fix). e3f1ec6 does the same.
  We tried refusing it. That also refused an empty `pack(...)`, `b(1:0)*2` and an empty constructor, which have the same descriptor and which a rank with no rows passes.

A procedure for each rank, with an argument of assumed shape, would leave the refusal to the compiler.
