! Rank 0 prints the seconds that COUNT puts, get_intos and gets of SIZE bytes take.
program calls
  use, intrinsic :: iso_fortran_env, only: int8, int64
  use holdfast
  implicit none
  type(holdfast_store) :: store
  type(holdfast_result) :: result
  integer(int8), allocatable :: block(:)
  integer(int64) :: start, finish, rate
  integer :: op, i

  allocate (block(argument(1)), source=1_int8)
  call holdfast_check(store%open())
  do op = 1, merge(3, 0, store%rank == 0)
    call system_clock(start, rate)
    do i = 1, argument(2)
      if (op == 1) result = store%put("block", block)
      if (op == 2) result = store%get_into("block", block)
      if (op == 3) result = store%get("block")
      call result%check()
    end do
    call system_clock(finish)
    print *, dble(finish - start)/rate
  end do
  call holdfast_check(store%close())

contains

  integer function argument(position)
    integer, intent(in) :: position
    character(32) :: text
    call get_command_argument(position, text)
    read (text, *) argument
  end function

end program
