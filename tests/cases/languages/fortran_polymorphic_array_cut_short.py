"""Fortran stores only the declared type's part of a class(t) array; put and get_into both say
OK. Only a put of three or more dimensions compiles.
"""

import sys
import tempfile

from compiled import build, job

declared = "type(wet_cell)" if "--control" in sys.argv else "class(cell)"
PROGRAM = f"""
program cells
  use holdfast
  type :: cell
    real(8) :: height = 0
  end type
  type, extends(cell) :: wet_cell
    real(8) :: depth = 0
  end type
  {declared}, allocatable :: saved(:, :, :), loaded(:, :, :)
  class(cell), allocatable :: seen(:, :, :)
  type(holdfast_store) :: store
  type(holdfast_result) :: r
  allocate (saved(4, 1, 1), source=wet_cell(1, 2))
  allocate (loaded(4, 1, 1), source=wet_cell(0, 0))
  r = store%open(); call r%check()
  r = store%put("cells", saved)
  if (r%status == HOLDFAST_INVALID_ARGUMENT) r = as_wet("put", saved)
  call r%check()
  r = store%get_into("cells", loaded)
  if (r%status == HOLDFAST_INVALID_ARGUMENT) r = as_wet("get_into", loaded)
  call r%check()
  allocate (seen, source=loaded)
  select type (seen)
  type is (wet_cell)
    print *, r%size, count(seen%depth == 2)
  end select
  r = store%close()
contains
  type(holdfast_result) function as_wet(call, values)  ! What the refusal says to do.
    character(*), intent(in) :: call
    class(cell), intent(inout) :: values(:, :, :)
    type(wet_cell) :: plain(4, 1, 1)
    select type (values)
    type is (wet_cell)
      plain = values
      if (call == "put") as_wet = store%put("cells", transfer(plain, [0_1]))
      if (call /= "put") as_wet = store%get("cells")
      if (call /= "put") values = reshape(transfer(as_wet%value, plain), shape(plain))
    end select
  end function
end program
"""
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "cells.f90", PROGRAM))
if code:
    print(err)
    sys.exit(2)
size, right = map(int, out.split())
print(f"stored {size} of 64 bytes; {right} of 4 depths came back")
sys.exit(right != 4)
