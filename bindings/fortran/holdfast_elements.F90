! Which elements a value may have. Programs get holdfast_strings through the module `holdfast`.
!
! For names(2:3) of a character(:) array gfortran passes the address of names(1), in a descriptor
! like that of any sound array of strings. Only an elemental procedure gets the right elements.
! And no descriptor says whether a derived type has a pointer or an allocatable component.
module holdfast_elements
  use holdfast_raw
  use holdfast_handles
  implicit none
  private
  public :: holdfast_strings, check_scalar, check_array, is_given, key_in, join

  type, public :: holdfast_string
    character(:), allocatable, private :: bytes
  end type

  interface holdfast_strings
    module procedure of_text
#ifdef __GFORTRAN__
    module procedure of_wide_text
#endif
  end interface

  interface
    logical(c_bool) function has_strings(object) bind(c, name="holdfast_fortran_has_strings")
      import
      type(*), intent(in) :: object(..)
    end function

    logical(c_bool) function has_numbers(object) bind(c, name="holdfast_fortran_has_numbers")
      import
      type(*), intent(in) :: object(..)
    end function
  end interface

  character(*), parameter :: &
    of_strings = "an array of strings is refused, as the compiler may pass other elements; put "// &
                 "holdfast_strings(array), and read the value from the result of get or get_many", &
    of_derived_type = "a derived type or a polymorphic array is refused, as the compiler does "// &
                      "not say whether it holds addresses; put its components, or "// &
                      "transfer(x, [0_int8]) if none is a pointer or allocatable"

contains

  elemental type(holdfast_string) function of_text(text) result(string)
    character(*), intent(in) :: text
    string%bytes = text
  end function

#ifdef __GFORTRAN__
  elemental type(holdfast_string) function of_wide_text(text) result(string)
    character(*, 4), intent(in) :: text
    allocate (character(4*len(text, c_size_t)) :: string%bytes)
    string%bytes(:) = transfer(text, string%bytes)
  end function
#endif

  subroutine check_scalar(object, outcome)
    class(*), intent(in) :: object
    type(holdfast_result), intent(out) :: outcome
    select type (object)
#define SECTION TYPE_GUARDS
#include "holdfast_kinds.inc"
    class default
      outcome = holdfast_result(HOLDFAST_INVALID_ARGUMENT, .false., of_derived_type)
    end select
  end subroutine

  ! Without `declared`, only the descriptor tells the type.
  subroutine check_array(object, outcome, declared)
    type(*), intent(in) :: object(..)
    type(holdfast_result), intent(out) :: outcome
    type(declared_type), intent(in), optional :: declared
    if (has_strings(object)) then
      outcome = holdfast_result(HOLDFAST_INVALID_ARGUMENT, .false., of_strings)
    else if (.not. (present(declared) .or. has_numbers(object))) then
      outcome = holdfast_result(HOLDFAST_INVALID_ARGUMENT, .false., of_derived_type)
    end if
  end subroutine

  ! A program may pass on an absent optional argument where none is allowed. The test must be in
  ! another file than that procedure, whose compiler takes the argument to be present.
  logical function is_given(object)
    type(*), intent(in), optional :: object(..)
    is_given = present(object)
  end function

  type(raw_bytes) function key_in(string)
    type(holdfast_string), intent(in), target :: string
    key_in = raw_bytes()
    if (allocated(string%bytes)) key_in = trimmed(string%bytes)
  end function

  ! Lays the strings side by side in `text`, and gives each of `parts` an equal number of them.
  ! If they cannot be shared out so, or one was never set, the parts are memory that calls refuse.
  subroutine join(strings, count, text, parts)
    integer, intent(in) :: count
    type(holdfast_string), intent(in) :: strings(count)
    type(holdfast_string), intent(out), target :: text
    type(raw_bytes), intent(out) :: parts(:)
    integer(c_size_t) :: last, length
    integer :: i, part
    parts = raw_bytes(c_null_ptr, 1)
    if (size(parts) == 0) return
    if (mod(count, size(parts)) /= 0) return
    last = 0
    do i = 1, count
      if (.not. allocated(strings(i)%bytes)) return
      last = last + len(strings(i)%bytes, c_size_t)
    end do
    allocate (character(last) :: text%bytes)
    parts = raw_bytes()
    last = 0
    do i = 1, count
      length = len(strings(i)%bytes, c_size_t)
      if (length == 0) cycle
      part = (i - 1)/(count/size(parts)) + 1
      if (parts(part)%size == 0) parts(part)%data = address_of(text%bytes(last + 1:last + 1))
      parts(part)%size = parts(part)%size + length
      text%bytes(last + 1:last + length) = strings(i)%bytes
      last = last + length
    end do
  end subroutine

end module
