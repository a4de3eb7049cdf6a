"""Fortran: a string of kind 4 (ISO_10646) is stored as its first character only, and the put is
acknowledged.
"""

import sys
import tempfile

from compiled import build, job

kind = 1 if "--control" in sys.argv else 4
PROGRAM = f"""
program wide
  use holdfast
  type(holdfast_store) :: store
  type(holdfast_result) :: r
  character(10, kind={kind}) :: name = {kind}_"Tidewater!"
  r = store%open(); call r%check()
  r = store%put("name", name); call r%check()
  r = store%get("name"); call r%check()
  print '(i0)', r%size
  r = store%close()
end program
"""
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(1, build(folder, "wide.f90", PROGRAM))
print(f"stored {out.strip()} of {10 * kind} bytes")
sys.exit(2 if code else 0 if int(out) == 10 * kind else 1)
