"""Fortran does not store `a = cshift(b, 1)` if small integers lay on the stack."""

# Expected to fail in some runs: bug 230.

import sys
import tempfile

from compiled import build, job

PROGRAM = """
module model
  use holdfast
  type(holdfast_store) :: store
contains
  subroutine step()  ! Any earlier work, which leaves numbers on the stack.
    integer(8), volatile :: work(3000)
    work = 24
  end subroutine
  subroutine save(b)
    real(8) :: b(:), back(6)
    real(8), allocatable :: a(:)
    %s
    a = cshift(b, 1)
    print "(a, 6i3)", "in memory", nint(a)
    call holdfast_check(store%%put("a", a))
    call holdfast_check(store%%get_into("a", back))
    print "(a, 6i3)", "put      ", nint(back)
    call holdfast_check(store%%put_array("array", a))
    call holdfast_check(store%%get_array("array", back))
    print "(a, 6i3)", "put_array", nint(back)
    back = cshift(b, 1)
    call holdfast_check(store%%put("a", back))
    a(:) = 0
    call holdfast_check(store%%get_into("a", a))
    print "(a, 6i3)", "get_into ", nint(a)
  end subroutine
end module
program main
  use model
  call holdfast_check(store%%open())
  call step()
  call save([1d0, 2d0, 3d0, 4d0, 5d0, 6d0])
  call holdfast_check(store%%close())
end program
""" % ("allocate (a(6))" * ("--control" in sys.argv))
wrong = False
for level in ("-O0", "-O2"):
    with tempfile.TemporaryDirectory() as folder:
        code, out, err = job(1, build(folder, "save.f90", PROGRAM, level, "-fno-inline"))
    print(f"{level}, exit code {code}:\n{out}", end="")
    wrong |= out.count("2  3  4  5  6  1") != 4
sys.exit(wrong)
