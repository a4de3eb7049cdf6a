"""gfortran 15 and 16 crash while they compile a `get_many` into strings. gfortran 12 does not.

With --control the values are integers.
"""

import subprocess
import tempfile
from pathlib import Path

from place import BUILD, CONTROL, give_up, verdict

PROGRAM = """
program batch
  use holdfast
  type(holdfast_store) :: store
  type(holdfast_result), allocatable :: results(:)
  ELEMENT :: values(2)
  results = store%put_many(holdfast_strings(["a", "b"]), values)
  results = store%get_many(holdfast_strings(["a", "b"]), values)
end program
""".replace("ELEMENT", "integer" if CONTROL else "character(1)")
with tempfile.TemporaryDirectory() as folder:
    Path(folder, "batch.f90").write_text(PROGRAM)
    command = ["gfortran", "-c", f"-I{BUILD}/fortran", "batch.f90"]
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
has_crashed = "internal compiler error" in done.stderr
if done.returncode and not has_crashed:
    give_up(done.stderr)
verdict(has_crashed and done.stderr.splitlines()[0])
