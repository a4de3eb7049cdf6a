# Fortran: an absent optional `into` of assumed rank crashed `get_many`

Rank: 2. Status: fixed. Tests: `cases.languages.fortran_absent_into_crashes_get_many`.

**Found by** a model testing Fortran's arguments.

**How it showed.** A segmentation fault, with gfortran 12.2.

**Cause.** The compiler passes a null descriptor. The standard forbids the call, but `into` looks optional, and nothing warns.

**Fix.** `get_many` asks whether it is present, and gives `INVALID_ARGUMENT` if not. It does not read without `into`, as an unallocated array looks the same, and its owner would take it for filled.

**Test.** The case fails at f119590d, and passes with the fix.

**Tried.** With the test in the same file the crash stays at `-O2`, which inlines it and drops the comparison with null. So it is in another module.
