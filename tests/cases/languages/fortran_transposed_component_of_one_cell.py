"""Fortran's put of `transpose(cells%depth)` stores the whole cell if there is only one."""

import sys
import tempfile

from compiled import build, job

PROGRAM = """
program one_cell
  use holdfast
  type cell
    real(8) :: depth = 1, speed = 2
  end type
  type(cell) :: cells(1, 1)
  type(holdfast_store) :: store
  type(holdfast_result) :: got
  call holdfast_check(store%open())
  got = store%put("depth", VALUE)
  if (got%ok) got = store%get("depth")
  print *, got%size
  call holdfast_check(store%close())
end program
""".replace("VALUE", "cells%depth" if "--control" in sys.argv else "transpose(cells%depth)")
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "cell.f90", PROGRAM))
print("bytes stored:", out, err)
sys.exit(2 if code else int(out) > 8)
