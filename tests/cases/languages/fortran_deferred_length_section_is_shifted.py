"""Fortran: for `names(2:3)` of a `character(:)` array, `put` stores `names(1:2)`.

With --control the strings have a fixed length.
"""

# Expected to fail: bug 935.

import tempfile

from compiled import build, job
from place import CONTROL, give_up, verdict

PROGRAM = f"""
program shifted
  use holdfast
  type(holdfast_store) :: store
  type(holdfast_result) :: r
  character({2 if CONTROL else ":"}), allocatable :: names(:)
  names = ["aa", "bb", "cc", "dd"]
  call holdfast_check(store%open())
  r = store%put("names", names(2:3))
  if (r%ok) r = store%get("names")
  if (r%ok) print *, r%value
  call holdfast_check(store%close())
end program
"""
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "shifted.f90", PROGRAM))
if code:
    give_up(err)
verdict(out.strip() not in ("", "bbcc") and f"bb and cc were stored as {out.strip()}")
