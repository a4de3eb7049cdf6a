"""A Fortran program that stores `a = cshift(b, 1)` after earlier work has left numbers on the stack."""

import tempfile

from compiled import build, job
from place import CONTROL

PROGRAM = """
module model
  use holdfast
  type(holdfast_store) :: store
contains
  subroutine step()  ! Any earlier work, which leaves numbers on the stack.
    {kind}, volatile :: work(3000)
    work = {number}
  end subroutine
  subroutine save(b)
    real(8) :: b(:), back(6)
    real(8), allocatable :: a(:)
    {allocate}
    a = cshift(b, 1)
    print "(a, 6i3)", "in memory", nint(a)
    call holdfast_check(store%put("a", a))
    call holdfast_check(store%get_into("a", back))
    print "(a, 6i3)", "put      ", nint(back)
    call holdfast_check(store%put_array("array", a))
    call holdfast_check(store%get_array("array", back))
    print "(a, 6i3)", "put_array", nint(back)
    back = cshift(b, 1)
    call holdfast_check(store%put("a", back))
    a(:) = 0
    call holdfast_check(store%get_into("a", a))
    print "(a, 6i3)", "get_into ", nint(a)
  end subroutine
end module
program main
  use model
  call holdfast_check(store%open())
  call step()
  call save([1d0, 2d0, 3d0, 4d0, 5d0, 6d0])
  call holdfast_check(store%close())
end program
"""


def runs(kind, number):
    """Yields, at each level of optimization, whether all was right, the exit code and stderr."""
    source = PROGRAM.format(kind=kind, number=number, allocate="allocate (a(6))" * CONTROL)
    for level in ("-O0", "-O2"):
        with tempfile.TemporaryDirectory() as folder:
            code, out, err = job(1, build(folder, "save.f90", source, level, "-fno-inline"))
        print(f"{level}, exit code {code}:\n{out}", end="")
        yield out.count("2  3  4  5  6  1") == 4, code, err
