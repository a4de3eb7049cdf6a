# C++: an array of `complex<__int128>` passes for `complex<long double>`

Rank: 1. Status: fixed. Tests: `cases.languages.cpp_complex_int128_passes_for_long_double`.

**Found by** a model reading array.h.

**Cause.** A complex type was stored as raw bytes if its parts were integral. Under `-std=c++20`, `__int128` is neither integral nor floating-point.

**Fix.** Only parts that are known to be floating-point make one of NumPy's complex types.

**Test.** The case showed the fault just before the fix, and now passes.

**Cost.** Such an array that was saved earlier has the type `c32`, and must be read as that.
