# Fortran's `get_array` with `start=axes%first` read another section

Rank: 1. Status: fixed. Tests: `cases.languages.fortran_start_from_components_reads_other_section`.

**Found** by a model testing the clients. e3f1ec6 has it too, and a checkpoint's `get` had the same argument. `start=findloc(...)` crashed.

**Cause.** `start` was an array of `class(*)`, to which gfortran 12 passes components without their spacing. It was the module's only such array.

**Fix.** It is taken like any array of values, so it is read rightly or refused, and integers of every kind still work.

**Test.** The case fails before the fix and passes now. `findloc` and 2- and 8-byte integers were tried with gfortran 12.2 and 16.2.
