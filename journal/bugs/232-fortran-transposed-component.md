# Fortran stored the whole cells for `transpose(cells%depth)`

Rank: 1. Status: fixed. Tests: `cases.languages.fortran_typed_calls_mistake_elements`, `cases.languages.fortran_transposed_component_stores_other_bytes`, `cases.languages.fortran_transposed_component_of_one_cell`, `cases.languages.fortran_transposed_real_part_stores_complex`, `users.calls`.

**Found** by a model testing the clients. e3f1ec6 has it too. `put` and `put_many` said OK; `put_array` refuses derived types.

**Cause.** To an argument of any type, gfortran 12.2 and 16.2 pass the descriptor of `transpose(cells)`. Nothing in it names the component.

**First fix.** A matrix of a complex or derived type whose strides are those of a transposition is refused. At first it left out complex ones, and a model testing it
found that `transpose(z%re)` does the same, in `put_array` too.

**Test.** The first case fails before the fix. `users.calls` tries every shape up to 3 by 3, and checks that plain sections are still taken.

**Cost.** `transpose(cells)` and `transpose(z)` themselves are refused. So is a single row whose stride passes its last column, such as `cells(1::9, :)` of 3 by 3 ([bug 701](701-fortran-refuses-strided-row.md)).

**What that left.** A matrix of one cell, one that is transposed twice, and the transposition of a single row such as `cells(1::9, :)` have the descriptor of a plain section of cells.

**Fix.** Every call that puts a matrix has a procedure for each intrinsic type, and refuses elements that lack that type's size. The rule on strides is deleted, so `transpose(z)` is taken again.
A matrix or batch of a derived type no longer compiles ([fortran-arguments.md](../fortran-arguments.md#typed-procedures)).
