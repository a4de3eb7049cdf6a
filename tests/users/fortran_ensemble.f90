! Reads the arrays that test_arrays.py has put, and puts some for it to read.
program fortran_ensemble
  use, intrinsic :: iso_fortran_env, only: int64, real32, real64
  use holdfast
  implicit none
  type(holdfast_store) :: store
  type(holdfast_checkpoints) :: saved
  type(holdfast_result) :: got
  real(real64) :: grid(3, 4), corner(2, 2), turned(4, 3)
  real(real32) :: narrow(3, 4)
  integer(int64), allocatable :: extents(:)
  integer, allocatable :: ranks(:)
  integer :: row, column
  character(5) :: order

  call holdfast_check(store%attach())
  do row = 1, 2
    order = merge("rows ", "cols ", row == 1)
    grid = 0
    call holdfast_check(store%get_array(order, grid))
    do column = 1, 4
      if (any(nint(grid(:, column)) /= [0, 4, 8] + column - 1)) error stop "wrong elements"
    end do
    call holdfast_check(store%get_array(order, corner, start=[2, 3]))
    if (any(nint(corner) /= nint(grid(2:3, 3:4)))) error stop "wrong section"
  end do
  call holdfast_check(store%array_shape("rows", extents))
  if (any(extents /= [3, 4])) error stop "wrong shape"
  call refused(store%get_array("rows", narrow))
  call refused(store%get_array("rows", turned))
  call refused(store%get_array("rows", corner, start=[3, 3]))
  call refused(store%get_array("rows", corner, start=[0, 1]))
  call refused(store%barrier("guests", ranks))

  call holdfast_check(store%put_array("section", grid(:, 2::2)))
  call holdfast_check(store%put_array("integers", [1, 2, 3]))
  call holdfast_check(store%put_array("complex", [(1.0_real32, 2.0_real32)]))
  call holdfast_check(store%erase_array("cols"))
  call holdfast_check(store%checkpoints("model", 1, saved))
  call holdfast_check(saved%put(7, 0, grid))
  got = saved%latest()
  if (got%number /= 7) error stop "wrong step"
  got = saved%resume(2)
  if (got%number /= 7) error stop "wrong step to resume from"
  got = saved%resume(1)
  if (got%status /= HOLDFAST_CONFLICT) error stop "an earlier life resumed"
  call holdfast_check(saved%get(7, 0, corner, start=[1, 1]))
  if (any(nint(corner) /= nint(grid(:2, :2)))) error stop "wrong checkpoint"
  got = saved%resume_alone()
  if (got%number /= 7) error stop "wrong step to resume from alone"
  call refused(saved%resume_all(timeout=1))
  call refused(holdfast_checkpoints_resume_member(saved))
  call holdfast_check(saved%ranks(ranks))
  if (size(ranks) /= 0) error stop "a guest has met ranks"
  call saved%free()
  got = store%status()
  if (index(got%value, '"ranges"') == 0) error stop "wrong status"
  call read_parts()
  call use_confined_handles()
  call holdfast_check(store%close())

contains

  subroutine read_parts()
    integer(int64) :: version
    real(real64) :: gaps(4)
    got = store%stat("rows", extents, order)
    if (got%size /= 96 .or. any(extents /= [3, 4]) .or. order /= "f8") error stop "wrong stat"
    got = store%put("text", "abcdef")
    version = got%version
    got = holdfast_stat(store, "text", extents, order)
    if (got%size /= 6 .or. size(extents) /= 0 .or. order /= "") error stop "wrong plain stat"
    got = store%wait_version("text", timeout=60)
    if (got%version /= version .or. allocated(got%value)) error stop "wrong wait"
    got = store%get_range("text", 1, 2)
    if (got%value /= "bc" .or. got%number /= 6) error stop "wrong range"
    got = holdfast_get_range(store, "text", -2_int64)
    if (got%value /= "ef") error stop "wrong end"
    call refused(store%get_range("text", 1.0))
    call refused(store%get_range("text", 1, -1))
    call holdfast_check(store%put("reals", [1.0_real64, 2.0_real64, 3.0_real64, 4.0_real64]))
    gaps = 0
    call holdfast_check(store%get_range_into("reals", 8, gaps(::2)))
    if (any(nint(gaps) /= [2, 0, 3, 0])) error stop "wrong range in a section"
  end subroutine

  subroutine use_confined_handles()
    type(holdfast_store) :: inner, reader
    call holdfast_check(store%confined("diag/  ", inner, read_only=.false.))
    call holdfast_check(holdfast_confined(inner, "", reader, read_only=.true.))
    call holdfast_check(inner%put("text", "inner"))
    call refused(reader%put("text", "changed"))
    call holdfast_check(inner%close())
    got = reader%get("text")
    if (got%value /= "inner" .or. reader%size /= store%size) error stop "wrong confined value"
    call holdfast_check(reader%close())
    call holdfast_check(store%erase("diag/text"))
  end subroutine

  subroutine refused(outcome)
    type(holdfast_result), intent(in) :: outcome
    if (outcome%status /= HOLDFAST_INVALID_ARGUMENT) error stop "not refused"
  end subroutine

end program
