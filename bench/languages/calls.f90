! Rank 0 prints the seconds that COUNT calls of each kind take, on SIZE bytes. costs.py names them.
program calls
  use, intrinsic :: iso_fortran_env, only: int8, int64
  use holdfast
  implicit none
  integer, parameter :: keys = 6, kinds = 33
  type(holdfast_store) :: store, inner, other
  type(holdfast_checkpoints) :: saved
  type(holdfast_ledger) :: ledger
  type(holdfast_log) :: log
  character(:), allocatable :: record
  integer(int8), allocatable :: block(:)
  integer(int64) :: start, started, finish, rate
  integer :: kind, number, first_done, step = 0

  allocate (block(argument(1)), source=1_int8)
  if (command_argument_count() > 2) then
    call holdfast_check(store%attach())
  else
    call holdfast_check(store%open())
  end if
  call holdfast_check(store%checkpoints("saved", 1, saved))
  call holdfast_check(store%ledger("tasks", 40000000, ledger, lease=600))
  call holdfast_check(store%log("log", log))
  call holdfast_check(store%confined("c/", inner))
  record = repeat("x", min(size(block), 16384))
  first_done = keys + argument(2)
  do kind = merge(2, 1, store%rank < 0), merge(kinds, 1, store%rank <= 0)
    do number = 0, keys + argument(2) - 1
      if (number == keys) call system_clock(start, rate)
      if (kind <= 13 .or. kind > 22) call make_call()
      if (kind > 13 .and. kind <= 22) call make_call_on_fields()
    end do
    call system_clock(finish)
    if (store%rank <= 0) print *, dble(finish - start)/rate
  end do
  call saved%free()
  call ledger%free()
  call log%free()
  call holdfast_check(inner%close())
  call holdfast_check(store%close())

contains

  subroutine make_call()
    type(holdfast_claim) :: task
    type(holdfast_record), allocatable :: records(:)
    character(2) :: key
    character(12) :: name
    key = "k"//achar(iachar("0") + mod(number, keys))
    if (kind == 1 .or. kind == 10) write (name, '(i0)') number
    if (kind == 7) step = step + 1
    if (kind == 1) call holdfast_check(store%barrier(name))
    if (kind == 2) call holdfast_check(store%put(key, block))
    if (kind == 3) call holdfast_check(store%get_into(key, block))
    if (kind == 4) call holdfast_check(store%get(key))
    if (kind == 5) call holdfast_check(store%put_array(key, block))
    if (kind == 6) call holdfast_check(store%get_array(key, block))
    if (kind == 7) call holdfast_check(saved%put(step, 0, block))
    if (kind == 8) call holdfast_check(saved%get(step, 0, block))
    if (kind == 9) call holdfast_check(saved%latest())
    if (kind == 10) call holdfast_check(store%put_if(name, "mine", 0_int64))
    if (kind == 11) call holdfast_check(store%add("count", 1_int64))
    if (kind == 12 .or. kind == 13) call holdfast_check(ledger%claim(task))
    if (kind == 13) call holdfast_check(task%finish("done"))
    if (kind == 23) call holdfast_check(ledger%results(first_done, records, first_done + 6))
    if (kind == 24) call holdfast_check(log%append(record))
    if (kind == 25) call holdfast_check(log%read(0, records, most=6))
    if (kind == 26) call holdfast_check(log%trim(number + 1))
    if (kind == 27) call holdfast_check(store%get_array(key, block(:100), start=[51]))
    if (kind == 28) call holdfast_check(store%stat(key))
    if (kind == 29) call holdfast_check(store%confined("c/", other))
    if (kind == 29) call holdfast_check(other%close())
    if (kind == 30) call holdfast_check(inner%put(key, block))
    if (kind == 31) call holdfast_check(inner%get_range(key, 50, 100))
    if (kind == 32) call holdfast_check(inner%get_range_into(key, 50, block(:size(block)/2)))
    if (kind == 33) call holdfast_check(inner%wait_version(key))
  end subroutine

  subroutine make_call_on_fields()
    type(holdfast_fields) :: fields
    if (kind <= 16 .or. kind == 22) step = step + 1
    if (kind == 15 .or. kind == 16) call fields%add("h", block)
    if (kind == 15 .or. kind == 16) call fields%add_bytes("note", "calm")
    if (kind == 14) call holdfast_check(saved%start_put(step, 0, block))
    if (kind == 15) call holdfast_check(saved%start_put_fields(step, 0, fields))
    if (kind == 16) call holdfast_check(saved%put_fields(step, 0, fields))
    if (kind == 17) call holdfast_check(saved%get_field(step, 0, "h", block))
    if (kind == 18) call holdfast_check(saved%get_file(step, 0, "restart", "h"))
    if (kind == 19) call holdfast_check(saved%get_bytes(step, 0, "note"))
    if (kind == 20) call holdfast_check(saved%field_names(step, 0))
    if (kind == 21) call holdfast_check(saved%parts_of(step))
    if (kind == 22) call holdfast_check(saved%put_file(step, 0, "restart"))
    if (kind > 15) return
    call system_clock(started)
    call holdfast_check(saved%wait())
    call system_clock(finish)
    start = start + finish - started
  end subroutine

  integer function argument(position)
    integer, intent(in) :: position
    character(32) :: text
    call get_command_argument(position, text)
    read (text, *) argument
  end function

end program
