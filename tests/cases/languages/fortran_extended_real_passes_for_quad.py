"""Fortran: an array of real(10) is read as real(16), with OK and other numbers.

With --control it is read as real(8), which must be refused too.
"""

import sys
import tempfile

from compiled import build, job
from place import CONTROL, verdict

PROGRAM = f"""
program kinds
  use holdfast
  type(holdfast_store) :: store
  type(holdfast_result) :: r
  real(10) :: extended(2) = 3
  real({8 if CONTROL else 16}) :: other(2) = 0
  call holdfast_check(store%open())
  call holdfast_check(store%put_array("a", extended))
  r = store%get_array("a", other)
  print *, r%ok, other(1)
  call holdfast_check(store%close())
end program
"""
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "kinds.f90", PROGRAM))
if code:
    sys.exit(2)
ok, number = out.split()
verdict(ok == "T" and f"get_array succeeded, and read 3 as {number}")
