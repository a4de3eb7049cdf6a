# Fortran: `timeout=huge(1d0)` kills the rank with SIGFPE under -fdefault-real-8 -ffpe-trap=overflow

Rank: 2. Status: fixed. Tests: `cases.languages.fortran_huge_timeout_traps_overflow`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** That flag makes 1d0 a real(16), and the module narrows it to a double while the program's traps are on. Without the trap, the call leaves the program's overflow flag set.
Promise: holdfast.F90 (it works under -fdefault-real-8, times may be of any kind, and only holdfast_check stops the program); holdfast.h, "A thread's floating-point traps and modes do not apply".

**Cause** (read): bindings/fortran/holdfast_numbers.f90, seconds, converts with real(time, c_double) and does not clamp first. The control waits for 1d9 s. The key exists, so neither waits at all.

**Fix.** A wide real is clamped to the range of a double before it is narrowed, at both ends.

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** None.
