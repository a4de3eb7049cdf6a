"""Fortran says OK, but moves other bytes of an array whose spacing is unset, or is real."""

import sys
import tempfile

from compiled import build, job

PROGRAM = """
module model
  use holdfast
  type :: cell
    real(8) :: height = -1, depth = -2, speed = -3
  end type
  type(holdfast_store) :: store
  real(8), parameter :: wanted(6) = [2, 3, 4, 5, 6, 1]
contains
  subroutine step(litter)  ! Any earlier work, which leaves numbers on the stack.
    integer(8), intent(in) :: litter
    integer(8), volatile :: work(3000)
    work = litter
  end subroutine
  subroutine tell(r, is_right)
    type(holdfast_result), intent(in) :: r
    logical, intent(in) :: is_right
    if (r%status /= HOLDFAST_INVALID_ARGUMENT) call r%check()
    if (r%ok) print *, merge("right", "WRONG", is_right)
    if (.not. r%ok) print *, "refused"
  end subroutine
  subroutine check_put(r, key, values)
    type(holdfast_result), intent(in) :: r
    character(*), intent(in) :: key
    real(8), intent(in) :: values(:)
    real(8) :: back(size(values))
    if (r%ok .and. key == "array") call holdfast_check(store%get_array(key, back))
    if (r%ok .and. key /= "array") call holdfast_check(store%get_into(key, back))
    call tell(r, all(back == values))
  end subroutine
  subroutine from_intrinsic(b)
    real(8) :: b(:)
    real(8), allocatable :: a(:)
    type(holdfast_result) :: r
    ALLOCATE_FIRST
    a = cshift(b, 1)
    call check_put(store%put("a", a), "a", wanted)
    call check_put(store%put("a", a(2::2)), "a", wanted(2::2))
    call check_put(store%put_array("array", a), "array", wanted)
    call holdfast_check(store%put("a", wanted))
    a(:) = 0
    r = store%get_into("a", a)
    call tell(r, all(a == wanted))
  end subroutine
  subroutine through(depths, cells)
    real(8), pointer :: depths(:)
    type(cell), target :: cells(6)
    type(holdfast_result) :: r
    call check_put(store%put("a", depths), "a", wanted)
    call check_put(store%put_array("array", depths), "array", wanted)
    call holdfast_check(store%put("a", 2*wanted))
    r = store%get_into("a", depths)
    call tell(r, all(cells%depth == 2*wanted) .and. all(cells%height == -1))
  end subroutine
end module
program main
  use model
  integer(8) :: litter(7) = [0_8, 3_8, 8_8, 16_8, 24_8, 100_8, 2_8**40]
  type(cell), target :: cells(6)
  real(8), pointer :: depths(:)
  call holdfast_check(store%open())
  do i = 1, size(litter)
    call step(litter(i))
    call from_intrinsic([1d0, 2d0, 3d0, 4d0, 5d0, 6d0])
  end do
  cells%depth = wanted
  depths => cells%depth
  call through(depths, cells)
  print *, "sections"  ! None of these may be refused.
  cells%depth = wanted
  call check_put(store%put("a", cells%depth), "a", wanted)
  call check_put(store%put_array("array", cells(::2)%depth), "array", wanted(::2))
  call holdfast_check(store%close())
end program
""".replace("ALLOCATE_FIRST", "allocate (a(6))" * ("--control" in sys.argv))
wrong = False
for level in ("-O0", "-O2"):
    with tempfile.TemporaryDirectory() as folder:
        code, out, err = job(1, build(folder, "save.f90", PROGRAM, level, "-fno-inline"))
    words = out.split()
    print(f"{level}, exit code {code}:", *words, err)
    wrong |= bool(code) or "WRONG" in words or words[-3:] != ["sections", "right", "right"]
    wrong |= words[:4] != ["right"] * 4  # A spacing of 0 cannot be real.
sys.exit(wrong)
