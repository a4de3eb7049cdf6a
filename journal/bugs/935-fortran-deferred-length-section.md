# Fortran takes the wrong elements for a section of a `character(:)` array

Rank: 1. Status: closed, as the fault is the compiler's alone.

**Found** by a model testing the clients. For `names(2:3)`, `put` stores `names(1:2)` with OK. So it is with the keys and values of `put_many` and `get_many`.

**Cause.** gfortran 12.2 and 15.3 pass the address of the array's first element for the section's. Under 12.2, a program's own procedure with `character(*) :: x(:)` gets the wrong elements too.

**Tried.** The keys, which are `character(*)`, and the values, which are `type(*)`, go wrong alike. The library gets a valid section at the wrong address, so no check can tell.

Even `print *, names(2:3)` is wrong, with no library. Five declarations of the argument fail alike, and both sections have identical descriptors.

**Closed.** The manual's section on Fortran says to give the strings a fixed length.
