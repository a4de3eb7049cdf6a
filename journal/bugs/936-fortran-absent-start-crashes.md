# Under gfortran 15 without optimization, `get_array` and a checkpoint's `get` crashed

Rank: 2. Status: fixed. Tests: `.ci/conda`.

**Found** by a model that was fixing the bindings, and compiled the module's sources with gfortran 15.3 and no flags. A get without `start` ended in SIGSEGV.

**Cause.** `start` was passed on to a function whose result is an array. For that, gfortran 15.3 copies the argument's descriptor, even if it is absent. The copy is never used.

**Fix.** That function is now a subroutine. No other in the module is both called in this way and given an optional array.

**Test.** `.ci/conda` compiles the sources with `-O0` and runs the ensemble example, which crashes before the fix.

**Cost.** None.
