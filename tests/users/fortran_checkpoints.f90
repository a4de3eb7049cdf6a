! A guest of test_checkpoints.py. It reads the fields that Python has saved, and saves its own.
program fortran_checkpoints
  use, intrinsic :: iso_c_binding, only: c_null_char
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use holdfast
  implicit none
  type(holdfast_store) :: store
  type(holdfast_checkpoints) :: saved
  type(holdfast_fields) :: fields
  type(holdfast_result) :: got
  real(real64) :: grid(3, 4), tile(2, 2), time

  call holdfast_check(store%attach())
  call holdfast_check(store%checkpoints("model", 3, saved))
  call holdfast_check(saved%resume_alone())
  got = saved%parts_of(1)
  if (got%number /= 1) error stop "parts_of"
  got = saved%field_names(1, 0)
  if (index(got%value, "time"//c_null_char//"note"//c_null_char) /= 6) error stop "field_names"
  call holdfast_check(saved%get_field(1, 0, "grid", grid))
  call holdfast_check(saved%get_field(1, 0, "time  ", time))
  call holdfast_check(saved%get_field(1, 0, "grid", tile, start=[2, 3]))
  if (any(tile /= grid(2:, 3:))) error stop "a section of a field"
  call holdfast_check(saved%get_fields(1, 0, fields))
  tile = 0
  call holdfast_check(fields%get("grid ", tile, start=[2, 3]))
  if (any(tile /= grid(2:, 3:))) error stop "a section of a fetched field"
  got = fields%names()
  if (index(got%value, "time"//c_null_char) /= 6) error stop "names of fetched fields"
  call holdfast_check(fields%get_bytes("note"))
  got = fields%get("other", time)
  if (index(got%message, "no field") == 0) error stop "a field that was not fetched"
  call fields%free()
  call holdfast_check(saved%get_file(1, 0, "restart.bin", "note"))
  got = saved%get_bytes(1, 0, "note")

  call fields%add("section", grid(:, 2::2))
  call fields%add("time", time + 1)
  call fields%add_bytes("note", got%value//" ")
  call fields%add_file("restart", "restart.bin  ")
  call holdfast_check(saved%start_put_fields(2, 0, fields))
  call holdfast_check(saved%start_put(2, 1, grid))
  grid = 0
  call holdfast_check(saved%put_file(2, 2, "restart.bin"))
  call holdfast_check(saved%wait())
  call holdfast_check(saved%get_file(2, 2, "copy.bin"))

  call fields%add("time", time)
  call fields%add("time", time)
  got = saved%put_fields(3, 0, fields)
  if (index(got%message, "two fields") == 0) error stop "a failed add"
  call fields%free()
  call fields%add("time", time)
  call holdfast_check(saved%put_fields(3, 0, fields))
  call saved%free()
  call go_back()
  call holdfast_check(store%close())

contains

  subroutine go_back()
    integer, allocatable :: steps(:)
    integer(int64), allocatable :: wide(:)
    integer :: step
    call holdfast_check(store%checkpoints("long", 1, saved, keep=100))
    call holdfast_check(saved%steps(steps))
    if (size(steps) /= 0) error stop "steps of a new model"
    do step = 1, 70
      call holdfast_check(saved%put(step, 0, time))
    end do
    call holdfast_check(saved%put(2_int64**40, 0, time))
    got = saved%steps(steps)
    if (index(got%message, "int64") == 0) error stop "a step beyond 32 bits"
    call holdfast_check(holdfast_checkpoints_steps(saved, wide))
    if (size(wide) /= 71 .or. wide(71) /= 2_int64**40) error stop "steps of 64 bits"
    got = saved%resume_alone(at_most=2.5)
    if (index(got%message, "at_most") == 0) error stop "at_most of another type"
    got = saved%resume(1, at_most=5_int64)
    if (got%number /= 5) error stop "resume with at_most"
    got = saved%put(4, 0, time)
    if (index(got%message, "at_most") == 0) error stop "a put below the resumed step"
    got = saved%resume_alone(at_most=3)
    call holdfast_check(saved%steps(steps))
    if (got%number /= 3 .or. size(steps) /= 3) error stop "resume_alone with at_most"
    if (any(steps /= [1, 2, 3])) error stop "the steps that are left"
    call saved%free()
  end subroutine

end program
