"""Fortran: put_array takes the empty z(1:-1) or pack(...) for an assumed size, and refuses it."""

# Expected to fail: bug 22.

import sys
import tempfile

from compiled import build, job

PROGRAM = """
program sizes
  use holdfast
  type(holdfast_store) :: store
  type(holdfast_result) :: r
  real, allocatable :: z(:)
  real :: some(4) = 1
  call holdfast_check(store%open())
  allocate (z(1:LAST))
  r = store%put_array("empty", z)
  if (r%ok .and. LAST < 0) r = store%put_array("empty", pack(some, some > 1))
  print *, "empty", r%ok
  call save(some)
  call holdfast_check(store%close())
contains
  subroutine save(y)
    real :: y(FIRST:*)
    r = holdfast_put_array(store, "some", y)
    print *, "assumed", r%ok
  end subroutine
end program
"""
last, first = ("0", "1") if "--control" in sys.argv else ("-1", "0")
with tempfile.TemporaryDirectory() as folder:
    text = PROGRAM.replace("LAST", last).replace("FIRST", first)
    code, out, errors = job(1, build(folder, "sizes.f90", text))
print(out, errors)
sys.exit(2 if code else out.split() != ["empty", "T", "assumed", "F"])
