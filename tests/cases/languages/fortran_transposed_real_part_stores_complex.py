"""Fortran's put and put_array of `transpose(z%re)` store the whole complex numbers, and say OK."""

import sys
import tempfile

from compiled import build, job

PROGRAM = """
program parts
  use holdfast
  implicit none
  complex(8) :: z(2, 2)
  real(8) :: copy(2, 2)
  type(holdfast_store) :: store
  type(holdfast_result) :: got
  z = reshape([(1, -1), (2, -2), (3, -3), (4, -4)], [2, 2])
  copy = transpose(z%re)
  call holdfast_check(store%open())
  got = store%put("real", VALUE)
  if (got%ok) then
    got = store%get("real")
    print *, nint(transfer(got%value, [1d0]))
  else
    print *, "refused"
  end if
  call holdfast_check(store%close())
end program
""".replace("VALUE", "copy" if "--control" in sys.argv else "transpose(z%re)")
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "parts.f90", PROGRAM))
print(out, err)
sys.exit(2 if code else out.split() not in (["1", "3", "2", "4"], ["refused"]))
