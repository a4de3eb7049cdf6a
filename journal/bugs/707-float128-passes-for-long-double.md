# C++ stored an array of `__float128` as one of `long double`

Rank: 1. Status: fixed. Tests: `cases.languages.cpp_float128_passes_for_long_double`.

**Found** by a model testing the clients. Readers in any language got other numbers, with no error.

**Cause.** A floating type was named by its size alone.

**Fix.** One that NumPy does not have is `V16`, raw bytes, as Fortran's `real128` is. So are its complex numbers, and a type of 2 bytes that is not IEEE's half.

**Test.** The case fails before the fix.

**Cost.** Such an array in an earlier snapshot still says `f16`. The changelog says how to read it.
