"""Fortran refuses the bytes of a plain allocatable array of a derived type once `a = pack(...)` or
`a = reshape(...)` has made it.
"""

import sys
import tempfile

from compiled import build, job

control = "--control" in sys.argv
PROGRAM = f"""
module model
  use holdfast
  type :: particle
    real(8) :: x, v
  end type
  type(holdfast_store) :: store
contains
  subroutine step(all)  ! Any earlier work that leaves numbers on the stack.
    type(particle) :: all(:)
    real(8), volatile :: work(1000)
    work = 1.5d0
    all%x = all%x + work(1)
  end subroutine
  subroutine save(all)
    type(particle) :: all(:)
    type(particle), allocatable :: alive(:)
    type(holdfast_result) :: r, back
    {"allocate (alive(count(all%v > 0))); alive(:)" if control else "alive"} = pack(all, all%v > 0)
    r = store%put("alive", transfer(alive, [0_1]))
    back = store%get("alive")
    if (r%ok) print *, "stored", back%size, any(transfer(back%value, [0d0]) /= [2.5d0, 2d0, 6.5d0, 6d0])
    if (.not. r%ok) print *, "refused: ", r%message
  end subroutine
end module
"""
MAIN = """
program main
  use model
  type(particle) :: all(3) = [particle(1, 2), particle(3, -4), particle(5, 6)]
  type(holdfast_result) :: r
  r = store%open(); call r%check()
  call step(all)
  call save(all)
  r = store%close()
end program
"""
seen = []
for level in ("-O0", "-O2"):
    with tempfile.TemporaryDirectory() as folder:
        code, out, err = job(1, build(folder, "save.f90", PROGRAM + MAIN, level, "-fno-inline"))
    if code:
        print(err)
        sys.exit(2)
    print(level, *out.split())
    seen.append(out.split() != ["stored", "32", "F"])
sys.exit(any(seen))
