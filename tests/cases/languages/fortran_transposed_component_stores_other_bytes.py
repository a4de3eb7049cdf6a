"""Fortran's put of `transpose(cells%depth)` stores the whole cells, and says OK."""

import sys
import tempfile

from compiled import build, job

PROGRAM = """
program cells_
  use holdfast
  implicit none
  type cell
    real(8) :: depth, speed
  end type
  type(cell) :: cells(2, 2)
  real(8) :: copy(2, 2)
  type(holdfast_store) :: store
  type(holdfast_result) :: got
  cells = reshape([cell(1, -1), cell(2, -2), cell(3, -3), cell(4, -4)], [2, 2])
  copy = transpose(cells%depth)
  call holdfast_check(store%open())
  got = store%put("depth", VALUE)
  if (got%ok) then
    got = store%get("depth")
    print *, nint(transfer(got%value, [1d0]))
  else
    print *, "refused"
  end if
  call holdfast_check(store%close())
end program
""".replace("VALUE", "copy" if "--control" in sys.argv else "transpose(cells%depth)")
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "cells.f90", PROGRAM))
print(out, err)
sys.exit(2 if code else out.split() not in (["1", "3", "2", "4"], ["refused"]))
