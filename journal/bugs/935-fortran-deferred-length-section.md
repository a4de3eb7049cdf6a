# Fortran took the wrong elements for a section of a `character(:)` array

Rank: 1. Status: fixed. Tests: `cases.languages.fortran_deferred_length_section_is_shifted`, `users.calls`.

**Found** by a model testing the clients. For `names(2:3)`, `put` stores `names(1:2)` with OK. So it is with the keys and values of `put_many` and `get_many`.

**Cause.** gfortran 12.2 and 15.3 pass the address of the array's first element for the section's. Under 12.2, a program's own procedure with `character(*) :: x(:)` gets the wrong elements too.

**Tried.** The keys, which are `character(*)`, and the values, which are `type(*)`, go wrong alike. The library gets a valid section at the wrong address, so no check can tell.

Even `print *, names(2:3)` is wrong, with no library. Five declarations of the argument fail alike, and both sections have identical descriptors.

**Checked again** with 12.2. The descriptor of `names(2:3)` has the same type, length, offset, span and bounds as that of a sound section of fixed length, so not even such sections alone can be refused.
It is so with `-O0`, `-O2`, `-frepack-arrays`, `-fcheck=all` and `-fno-automatic`, so no flag that the package could export among these helps.

**Fix.** An elemental procedure gets the right elements. So arrays of strings pass through `holdfast_strings`, and a bare one is refused: as keys by the compiler, and as values with `INVALID_ARGUMENT`.
We had thought that a refusal would end all batches. See [fortran-arguments](../fortran-arguments.md#strings-and-derived-types).

**Test.** The case fails at 3d83c52e. It tries eight kinds of section as values and keys, at `-O0` and `-Ofast`, and passes with gfortran 12.2 and 16.2.

**Cost.** One edit for each batch, and for each put or get of an array of strings. The strings are copied.
