! The log that can be followed. Programs get it through the module `holdfast`.
module holdfast_logs
  use holdfast_raw
  use holdfast_numbers
  use holdfast_handles
  implicit none
  private
  public :: raw_log_open, adopt_records
  public :: holdfast_log_append, holdfast_log_read, holdfast_log_first, holdfast_log_end, &
            holdfast_log_trim, holdfast_log_free

  type, public :: holdfast_record
    integer(c_int64_t) :: index = -1  ! A position in a log, or a ledger's task. Both count from 0.
    character(:), allocatable :: value
  end type

  type, public :: holdfast_log
    type(c_ptr) :: raw = c_null_ptr
  contains
    procedure :: append => holdfast_log_append, read => holdfast_log_read, &
      first => holdfast_log_first, end => holdfast_log_end, trim => holdfast_log_trim, &
      free => holdfast_log_free
  end type

  type, bind(c) :: raw_record
    integer(c_int64_t) :: index
    type(raw_bytes) :: value
  end type

  type, bind(c), public :: raw_records
    type(c_ptr) :: items = c_null_ptr
    integer(c_size_t) :: count = 0
    integer(c_int64_t) :: next = 0
    type(c_ptr) :: owner = c_null_ptr
  end type

  interface
    type(raw_result) function raw_log_open(store, name, length, log) &
        bind(c, name="holdfast_log_open")
      import
      type(c_ptr), value :: store
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), value :: length
      type(c_ptr), intent(out) :: log
    end function

    type(raw_result) function raw_log_append(log, text, length) bind(c, name="holdfast_log_append")
      import
      type(c_ptr), value :: log
      character(kind=c_char), intent(in) :: text(*)
      integer(c_size_t), value :: length
    end function

    type(raw_result) function raw_log_read(log, from, most, timeout, records) &
        bind(c, name="holdfast_log_read")
      import
      type(c_ptr), value :: log
      integer(c_int64_t), value :: from, most
      real(c_double), value :: timeout
      type(raw_records), intent(inout) :: records
    end function

    type(raw_result) function raw_log_first(log) bind(c, name="holdfast_log_first")
      import
      type(c_ptr), value :: log
    end function

    type(raw_result) function raw_log_end(log) bind(c, name="holdfast_log_end")
      import
      type(c_ptr), value :: log
    end function

    type(raw_result) function raw_log_trim(log, before) bind(c, name="holdfast_log_trim")
      import
      type(c_ptr), value :: log
      integer(c_int64_t), value :: before
    end function

    subroutine raw_log_free(log) bind(c, name="holdfast_log_free")
      import
      type(c_ptr), value :: log
    end subroutine

    subroutine raw_free_records(records) bind(c, name="holdfast_free_records")
      import
      type(raw_records), intent(inout) :: records
    end subroutine
  end interface

contains

  ! Copies the records of a read, and frees them. outcome%number is the index to read on from.
  subroutine adopt_records(given, batch, records, outcome)
    type(raw_result), intent(in) :: given
    type(raw_records), intent(inout) :: batch
    type(holdfast_record), allocatable, intent(out) :: records(:)
    type(holdfast_result), intent(out) :: outcome
    type(raw_record), pointer :: items(:)
    integer :: i
    call adopt(given, outcome)
    outcome%number = batch%next
    allocate (records(batch%count))
    if (batch%count > 0) then
      call c_f_pointer(batch%items, items, [batch%count])
      do i = 1, size(records)
        records(i)%index = items(i)%index
        call copy_text(items(i)%value, records(i)%value)
      end do
    end if
    call raw_free_records(batch)
  end subroutine

  ! outcome%number is the position. For numbers, use transfer().
  type(holdfast_result) function holdfast_log_append(log, text) result(outcome)
    class(holdfast_log), intent(in) :: log
    character(*), intent(in) :: text
    call adopt(raw_log_append(log%raw, text, len(text, c_size_t)), outcome)
  end function

  ! Without a timeout it waits for ever. outcome%number is the position to read on from.
  type(holdfast_result) function holdfast_log_read(log, from, records, timeout, most) &
      result(outcome)
    class(holdfast_log), intent(in) :: log
    class(*), intent(in) :: from
    type(holdfast_record), allocatable, intent(out) :: records(:)
    class(*), intent(in), optional :: timeout, most
    type(raw_records) :: batch
    type(raw_result) :: raw
    integer(c_int64_t) :: limit
    limit = huge(limit)
    if (present(most)) limit = whole(most)
    raw = raw_log_read(log%raw, whole(from), limit, seconds(timeout), batch)
    call adopt_records(raw, batch, records, outcome)
  end function

  type(holdfast_result) function holdfast_log_first(log) result(outcome)
    class(holdfast_log), intent(in) :: log
    call adopt(raw_log_first(log%raw), outcome)
  end function

  type(holdfast_result) function holdfast_log_end(log) result(outcome)
    class(holdfast_log), intent(in) :: log
    call adopt(raw_log_end(log%raw), outcome)
  end function

  type(holdfast_result) function holdfast_log_trim(log, before) result(outcome)
    class(holdfast_log), intent(in) :: log
    class(*), intent(in) :: before
    call adopt(raw_log_trim(log%raw, whole(before)), outcome)
  end function

  subroutine holdfast_log_free(log)
    class(holdfast_log), intent(inout) :: log
    call raw_log_free(log%raw)
    log%raw = c_null_ptr
  end subroutine

end module
