"""Fortran: put_array of an assumed-size dummy y(0:*) replaces the stored array by an empty
one, and says OK.
"""

import sys
import tempfile

from compiled import build, job

PROGRAM = """
program main
  use holdfast
  type(holdfast_store) :: store
  type(holdfast_result) :: r
  real(8) :: u(6) = 1
  call holdfast_check(store%open())
  call holdfast_check(store%put_array("u", u))
  call save(u)
  r = store%get_array("u", u)
  print *, "the array is still there:", r%ok
  call holdfast_check(store%close())
contains
  subroutine save(y)
    real(8) :: y(FIRST:*)
    r = holdfast_put_array(store, "u", y)
    print *, "put_array ok:", r%ok
  end subroutine
end program
""".replace("FIRST", "1" if "--control" in sys.argv else "0")
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "save.f90", PROGRAM))
print(out, err, end="")
sys.exit(2 if code else "there: T" not in out)
