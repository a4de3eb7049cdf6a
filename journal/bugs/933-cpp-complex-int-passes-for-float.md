# C++ stored an array of `complex<int>` as one of `complex<float>`

Rank: 1. Status: fixed. Tests: `cases.languages.cpp_complex_int_passes_for_complex_float`.

**Found** by a model testing the clients. (3,4) was read as (4.2e-45,5.6e-45) with OK.

**Cause.** A complex type was named by its size alone.

**Fix.** One of integers, which NumPy does not have, is raw bytes, such as `V8`.

**Test.** The case fails before the fix.

**Cost.** Such an array in an earlier snapshot still says `c8`. The changelog says how to read it.
