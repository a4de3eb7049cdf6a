# Fortran refuses some empty arrays, such as `z(1:-1)`

Rank: 3. Status: partly fixed. Tests: `cases.languages.fortran_refuses_empty_array`, `cases.languages.fortran_assumed_size_is_stored_empty`, `cases.languages.fortran_refuses_extent_of_minus_one`, `users.calls`.

**Found** by a model following up leads. A model testing the first fix found that `put_array` of an assumed-size `y(0:*)` replaced the stored array by an empty
one and said OK, as in e3f1ec6. That part was of rank 1, and is fixed.

**Cause.** gfortran passes a negative extent for `z(5:2)`, which the binding took for an assumed size. It marks an assumed size by an upper bound of -1, which
gives `y(0:*)` an extent of 0.

**Fix.** A negative extent counts as 0. Calls that take any rank refuse an array whose `size` Fortran gives as negative, unless it has no address. The suggested
rule, that only an extent of -1 means an assumed size, is wrong: `y(5:*)` arrives with -5. `put`, `put_if` and `get_into` cannot be given an assumed size.

**Test.** The first two cases fail on e3f1ec6, and pass with gfortran 12.2 and 16.2.

**Left.** Those calls refuse empty arrays that have the descriptor of an assumed size: `z(1:-1)`, an empty `pack(...)`, and with gfortran 16 any empty expression.
Expressions used to work, so that is the fix's cost. Variables with bounds `0:-1` are taken, as gfortran passes them as `1:0`.

**Tried,** by printing descriptors. A typed, `contiguous` or `optional` argument of assumed rank gets the same one. `class(*)` tells expressions apart, but in
gfortran 12 has the wrong address for `cells%depth`. A procedure for each rank would leave the refusal to the compiler. But in gfortran 12 it would expose
`put_array` and checkpoints to [bug 230](230-fortran-refuses-array-from-intrinsic.md), which strikes arrays that are not empty, and at random. It would also stop
a program from passing on its own argument of assumed rank. `bind(c)` tells expressions apart, but a method cannot have it ([fortran-arguments.md](../fortran-arguments.md#a-second-look)).

Typed procedures do not cure it. gfortran now refuses `y(*)` in a method while it compiles, but not in the plain function, so the check stays.
