"""Fortran: `timeout=huge(1d0)` kills the rank with SIGFPE under -fdefault-real-8 -ffpe-trap=overflow.

That flag makes 1d0 a real(16), and the module narrows it to a double while the program's traps are
on. Without the trap, the call leaves the program's overflow flag set.

Promise: holdfast.F90 (it works under -fdefault-real-8, times may be of any kind, and only
holdfast_check stops the program); holdfast.h, "A thread's floating-point traps and modes do not
apply".
The control waits for 1d9 s. The key exists, so neither waits at all.
Needs: gfortran.
"""

import sys
import tempfile

from compiled import build, job
from place import CONTROL, verdict

PROGRAM = f"""
program for_ever
  use holdfast
  type(holdfast_store) :: store
  call holdfast_check(store%open())
  call holdfast_check(store%put("go", "yes"))
  print *, "waiting"
  flush (6)
  call holdfast_check(store%wait("go", timeout={"1d9" if CONTROL else "huge(1d0)"}))
  call holdfast_check(store%close())
end program
"""
with tempfile.TemporaryDirectory() as folder:
    flags = "-g", "-fdefault-real-8", "-ffpe-trap=invalid,zero,overflow"
    code, out, err = job(1, build(folder, "for_ever.f90", PROGRAM, *flags))
print(err)
if "waiting" not in out:
    sys.exit(2)
verdict(code != 0 and f"the wait ended the program, with {code}")
