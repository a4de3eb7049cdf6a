# Fortran refused a time of `real(10)`

Rank: 3. Status: fixed. Tests: `users.calls`.

**Found** by a model testing the clients. The manual allows any kind.

**Cause.** `seconds` knew only the reals of 32, 64 and 128 bits.

**Fix.** It also takes the next kind above double precision.

**Test.** `fortran_calls.f90` waits with such a timeout, and fails before the fix.

**Cost.** None.
