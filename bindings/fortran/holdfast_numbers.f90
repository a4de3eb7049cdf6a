! Reads numbers of any kind. Flags such as -fdefault-real-8 and -fdefault-integer-8 change the kind
! of a program's `5.0` and `7`, but not that of a module which is already compiled.
module holdfast_numbers
  use, intrinsic :: iso_c_binding, only: c_double
  use, intrinsic :: iso_fortran_env, only: int8, int16, int32, int64, real32, real64, real128
  implicit none
  private
  public :: whole, seconds, is_set, no_number

  ! What anything but a number is read as. No time, count or index may be negative.
  integer(int64), parameter :: no_number = -huge(0_int64)
  integer, parameter :: widest = max(real64, real128)
  ! x86's real(10). Where there is none, another kind.
  integer, parameter :: extended = max(real64, selected_real_kind(precision(0.0_real64) + 1))

contains

  elemental integer(int64) function whole(number)
    class(*), intent(in) :: number
    whole = no_number
    select type (number)
    type is (integer(int8))
      whole = number
    type is (integer(int16))
      whole = number
    type is (integer(int32))
      whole = number
    type is (integer(int64))
      whole = number
    end select
  end function

  ! A flag is set unless it is absent or a logical that is false.
  logical function is_set(flag)
    class(*), intent(in), optional :: flag
    is_set = present(flag)
    if (.not. is_set) return
    select type (flag)
    type is (logical(1))
      is_set = flag
    type is (logical(2))
      is_set = flag
    type is (logical(4))
      is_set = flag
    type is (logical(8))
      is_set = logical(flag)
    end select
  end function

  ! An absent time never ends. Each real has its own construct, as two may be of one kind.
  real(c_double) function seconds(time)
    class(*), intent(in), optional :: time
    seconds = huge(seconds)
    if (.not. present(time)) return
    seconds = real(whole(time), c_double)
    select type (time)
    type is (real(real32))
      seconds = time
    end select
    select type (time)
    type is (real(real64))
      seconds = time
    end select
    select type (time)
    type is (real(extended))
      seconds = narrowed(real(time, widest))
    end select
    select type (time)
    type is (real(widest))
      seconds = narrowed(real(time, widest))
    end select
  end function

  ! The nearest double, with no overflow or underflow for the program's traps to catch.
  real(c_double) function narrowed(time)
    use, intrinsic :: ieee_arithmetic, only: ieee_is_nan
    real(widest), intent(in) :: time
    real(widest), parameter :: most = huge(0.0_c_double), least = tiny(0.0_c_double)
    if (ieee_is_nan(time)) then
      narrowed = real(no_number, c_double)
    else if (time > 0) then
      narrowed = real(min(max(time, least), most), c_double)
    else if (time < 0) then
      narrowed = real(max(min(time, -least), -most), c_double)
    else
      narrowed = 0
    end if
  end function

end module
