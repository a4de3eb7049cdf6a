"""Fortran: get_many crashes if its `into` is an absent optional argument of assumed rank.

With --control the argument is present.
"""

import tempfile

from compiled import build, job
from place import CONTROL, verdict

PROGRAM = """
program main
  use holdfast
  type(holdfast_store) :: store
  real(8) :: u(2) = 1
  call holdfast_check(store%open())
  call holdfast_check(store%put("u", u))
  call load(ARGUMENT)
  call holdfast_check(store%close())
contains
  subroutine load(into)
    real(8), intent(inout), optional :: into(..)
    type(holdfast_result), allocatable :: r(:)
    r = store%get_many(holdfast_strings(["u"]), into)
    print *, r(1)%ok, r(1)%status == HOLDFAST_INVALID_ARGUMENT
  end subroutine
end program
""".replace("ARGUMENT)", "u)" if CONTROL else ")")
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "load.f90", PROGRAM))
wanted = ["T", "F"] if CONTROL else ["F", "T"]
verdict((code, out.split()) != (0, wanted) and f"it ended with {code}, after {out!r}: {err}")
