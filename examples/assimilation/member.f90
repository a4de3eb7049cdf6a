! One member of the ensemble: member NUMBER REGIONS CYCLES. It may be restarted at any moment.
program member
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use holdfast
  implicit none
  integer, parameter :: rows = 96, columns = 128
  type(holdfast_store) :: store
  type(holdfast_checkpoints) :: saved
  type(holdfast_fields) :: state
  type(holdfast_result) :: last
  real(real64) :: depth(rows, columns, 1)
  integer(int64) :: seed
  integer :: number, band, cycle, region

  number = argument(1)
  band = rows/argument(2)
  call holdfast_check(store%attach())
  call holdfast_check(store%checkpoints("member/"//text(number), 1, saved))
  last = saved%resume_alone()
  if (last%status == HOLDFAST_NOT_FOUND) then
    depth = number
    seed = 1 + number
  else
    call holdfast_check(last)
    call holdfast_check(saved%get_field(last%number, 0, "depth", depth))
    call holdfast_check(saved%get_field(last%number, 0, "seed", seed))
  end if

  do cycle = int(last%number) + 1, argument(3)
    call forecast()
    ! This forecast lets the last cycle be erased, so that cycle's checkpoint must be in first.
    call holdfast_check(saved%wait())
    call holdfast_check(store%put_array(key("forecast", number), depth(:, :, 1)))
    do region = 0, argument(2) - 1
      call holdfast_check(store%wait_version(key("analysis", region), timeout=3600))
      call holdfast_check(store%get_array(key("analysis", region), &
                                          depth(region*band + 1:(region + 1)*band, :, :), &
                                          start=[1, 1, number + 1]))
    end do
    call state%add("depth", depth)
    call state%add("seed", seed)
    call holdfast_check(saved%start_put_fields(cycle, 0, state))
  end do
  call saved%free()
  call holdfast_check(store%close())

contains

  ! Rain falls on random cells, and the water drifts and spreads.
  subroutine forecast()
    integer :: step, i, j
    do step = 1, 50
      seed = mod(seed*48271, 2147483647_int64)
      i = 1 + mod(int(seed), rows)
      j = 1 + mod(int(seed)/rows, columns)
      depth(i, j, 1) = depth(i, j, 1) + 10
      depth = (2*depth + cshift(depth, 1, 1) + cshift(depth, 1, 2))/4
    end do
  end subroutine

  function key(kind, index)
    character(*), intent(in) :: kind
    integer, intent(in) :: index
    character(64) :: key
    write (key, '("cycle/", i0, "/", a, "/", i0)') cycle, kind, index
  end function

  character(12) function text(value)
    integer, intent(in) :: value
    write (text, '(i0)') value
  end function

  integer function argument(position)
    integer, intent(in) :: position
    character(12) :: word
    call get_command_argument(position, word)
    read (word, *) argument
  end function

end program
