"""Fortran: an empty array whose bounds differ by more than one, such as z(5:2), is refused."""

import sys
import tempfile

from compiled import build, job

PROGRAM = """
program empty
  use holdfast
  implicit none
  type(holdfast_store) :: store
  type(holdfast_checkpoints) :: saved
  type(holdfast_result) :: r
  real, allocatable :: z(:)
  call holdfast_check(store%open())
  allocate (z(5:LAST))  ! The share of a rank that has no rows.
  if (store%rank == 0) then
    r = store%put("a", z); call tell("put")
    r = store%put_array("b", z); call tell("put_array")
    call holdfast_check(store%checkpoints("model", 1, saved))
    r = saved%put(1, 0, z); call tell("checkpoint")
    call saved%free()
  end if
  call holdfast_check(store%close())
contains
  subroutine tell(what)
    character(*) :: what
    if (r%ok) print *, what, " ok; size ", size(z)
    if (.not. r%ok) print *, what, " REFUSED; size ", size(z), r%message
  end subroutine
end program
""".replace("LAST", "4" if "--control" in sys.argv else "2")
with tempfile.TemporaryDirectory() as folder:
    code, out, errors = job(3, build(folder, "empty.f90", PROGRAM))
print(out, errors)
sys.exit(2 if code else int("REFUSED" in out))
