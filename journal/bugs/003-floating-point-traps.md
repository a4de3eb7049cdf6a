# Under `-ffpe-trap=underflow`, one death killed most survivors

Rank: 1. Status: fixed. Tests: `cases.languages.underflow_trap_kills_survivors`, `api.Boundary.CallsNeitherTrapNorChangeTheThreadsArithmetic`.

**Found** by a model testing the clients. Each rank that took part in a repair died of SIGFPE in `std::exp`, which started more repairs.

**Cause.** The library ran with the program's floating-point state: its threads inherit it, and callers drive the rank on their own threads.

**Fix.** Clamping that one exponent would have left every other operation to chance. `CallerState` saves the caller's environment at the C boundary, sets the
default one, and restores the caller's on return, flags included. It also covers freeing a handle and the exit handlers. Our own threads set the default when
they start.

**Test.** The case fails on e3f1ec6 and passes now. The unit test makes calls with every trap on and another rounding mode.

**Cost.** One `fegetenv` and two `fesetenv` for each C call.
