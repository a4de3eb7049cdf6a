# C++ read an array into an empty vector, said OK and read nothing

Rank: 1. Status: fixed. Tests: `cases.languages.empty_view_reads_ok`, `api.Boundary.AnEmptyVectorHoldsOnlyAnEmptyArray`.

**Found** by a model testing the ensemble calls. Each such read also leaked a copy of the array.

**Cause.** An empty vector has a null address, which to the C API means "allocate, in any shape".

**Fix.** An empty view points to a placeholder. gfortran gives an empty array constructor a null address too, so the Fortran binding does the same.

**Test.** The case fails on e3f1ec6 and passes now.
