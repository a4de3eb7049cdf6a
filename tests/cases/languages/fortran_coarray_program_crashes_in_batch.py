"""Fortran: a program that is compiled with -fcoarray crashes in `put_many` or `get_many`.

With --control it is compiled without that flag.
"""

import tempfile

from compiled import build, job
from place import CONTROL, verdict

PROGRAM = """
program batch
  use holdfast
  type(holdfast_store) :: store
  type(holdfast_result), allocatable :: results(:)
  call holdfast_check(store%open())
  results = store%put_many(holdfast_strings(["x", "y", "z"]), [1., 2., 3.])
  results = store%get_many(holdfast_strings(["x", "y", "z"]))
  print *, results%size
  call holdfast_check(store%close())
end program
"""
with tempfile.TemporaryDirectory() as folder:
    flag = "-fcoarray=none" if CONTROL else "-fcoarray=single"
    code, out, err = job(1, build(folder, "batch.f90", PROGRAM, flag))
verdict((code or out.split() != ["4"] * 3) and f"it exited with {code}, and printed {out!r}")
