# gfortran 15 crashes while it compiles a `put_many` of strings

Rank: 3. Status: fixed. Tests: `cases.languages.fortran_batch_of_strings_crashes_compiler`.

**Found** by a model that was fixing the bindings. gfortran 15.3 stops with "gfc_validate_kind(): Got bad kind", also for `get_many` into strings. gfortran 12.2 compiles both, so the case shows nothing there.

**Cause.** The compiler's. It seems to take an array of strings passed as `type(*)` to a function whose result is an array: `start_put_many` has the same arguments and a scalar result, and compiles.

**Tried.** The plain function, a variable for the constructor, and `allocate(source=)` crash alike. A procedure for strings cannot share a generic name with one for any type, and a subroutine would break every caller.

**Fix.** `put_many` now has a procedure for each intrinsic type, and compiles with 15.3 and 16.2.

`get_many` followed once it no longer took derived types ([bug 3721](3721-fortran-stores-addresses-of-components.md)). The case passes with 16.2.
A bare array of strings now compiles, and is refused with its reason ([bug 935](935-fortran-deferred-length-section.md)).
