"""Fortran's get_array with `start=axes%first` reads another section, and says OK."""

import sys
import tempfile

from compiled import build, job

PROGRAM = """
program tile_
  use holdfast
  implicit none
  type axis
    integer :: first, last
  end type
  type(axis) :: axes(2) = [axis(1, 2), axis(4, 5)]
  integer :: field(6, 6), tile(2, 2), copy(2), i
  type(holdfast_store) :: store
  field = reshape([(i, i=1, 36)], [6, 6])
  copy = axes%first
  call holdfast_check(store%open())
  call holdfast_check(store%put_array("field", field))
  call holdfast_check(store%get_array("field", tile, start=START))
  print *, tile, "should be", field(1:2, 4:5)
  if (any(tile /= field(1:2, 4:5))) print *, "wrong"
  call holdfast_check(store%close())
end program
""".replace("START", "copy" if "--control" in sys.argv else "axes%first")
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "tile.f90", PROGRAM))
print(out, err)
sys.exit(2 if code else "wrong" in out)
