! Results, and handles to work under way. Programs get these through the module `holdfast`.
module holdfast_handles
  use holdfast_raw
  use holdfast_numbers
  implicit none
  private
  public :: adopt, adopt_all

  enum, bind(c)
    enumerator :: HOLDFAST_OK = 0, HOLDFAST_NOT_FOUND, HOLDFAST_TIMEOUT, HOLDFAST_CONFLICT, &
                  HOLDFAST_UNAVAILABLE, HOLDFAST_UNKNOWN, HOLDFAST_CANCELLED, HOLDFAST_FULL, &
                  HOLDFAST_INVALID_ARGUMENT, HOLDFAST_CLOSED, HOLDFAST_FAILED
    enumerator :: HOLDFAST_LOST = 12, HOLDFAST_TASK_FAILED, HOLDFAST_RETIRED, HOLDFAST_TRIMMED
  end enum
  public :: HOLDFAST_OK, HOLDFAST_NOT_FOUND, HOLDFAST_TIMEOUT, HOLDFAST_CONFLICT, &
            HOLDFAST_UNAVAILABLE, HOLDFAST_UNKNOWN, HOLDFAST_CANCELLED, HOLDFAST_FULL, &
            HOLDFAST_INVALID_ARGUMENT, HOLDFAST_CLOSED, HOLDFAST_FAILED, HOLDFAST_LOST, &
            HOLDFAST_TASK_FAILED, HOLDFAST_RETIRED, HOLDFAST_TRIMMED

  ! The fields are those of the C struct. There is nothing to release.
  type, public :: holdfast_result
    integer :: status = HOLDFAST_OK
    logical :: ok = .true.
    character(:), allocatable :: message  ! Allocated only if not ok.
    character(:), allocatable :: value    ! Allocated only by a get or wait that is ok.
    integer(c_int64_t) :: version = 0, number = 0, ticket = 0, size = 0
  contains
    procedure :: check => holdfast_check
  end type

  type, public :: holdfast_task
    type(c_ptr) :: raw = c_null_ptr
    integer :: calls = 0
  contains
    procedure :: done => holdfast_task_done
    procedure :: wait => holdfast_task_wait
    procedure :: results => holdfast_task_results
    procedure :: free => holdfast_task_free
  end type

  type, public :: holdfast_cursor
    type(c_ptr) :: raw = c_null_ptr
    type(raw_entry), pointer, private :: page(:) => null()
    integer, private :: left = 0
  contains
    procedure :: next => holdfast_cursor_next
    procedure :: free => holdfast_cursor_free
  end type

  public :: holdfast_check, holdfast_task_done, holdfast_task_wait, holdfast_task_results, &
            holdfast_task_free, holdfast_cursor_next, holdfast_cursor_free

contains

  subroutine adopt(given, outcome)
    type(raw_result), intent(in) :: given
    type(holdfast_result), intent(out) :: outcome
    type(raw_result) :: raw
    raw = given
    outcome%status = raw%status
    outcome%ok = raw%status == HOLDFAST_OK
    outcome%version = raw%version
    outcome%number = raw%number
    outcome%ticket = raw%ticket
    outcome%size = raw%value%size
    if (.not. outcome%ok) call copy_text(raw_bytes(raw%message, strlen(raw%message)), outcome%message)
    if (c_associated(raw%owner)) call copy_text(raw%value, outcome%value)
    call raw_release(raw)
  end subroutine

  subroutine adopt_all(raw, outcomes)
    type(raw_result), intent(in) :: raw(:)
    type(holdfast_result), allocatable, intent(out) :: outcomes(:)
    integer :: i
    allocate (outcomes(size(raw)))
    do i = 1, size(raw)
      call adopt(raw(i), outcomes(i))
    end do
  end subroutine

  ! Stops the program with the result's message unless it is ok. Nothing else here stops it.
  subroutine holdfast_check(outcome)
    class(holdfast_result), intent(in) :: outcome
    if (.not. outcome%ok) error stop "holdfast: "//outcome%message
  end subroutine

  logical function holdfast_task_done(task)
    class(holdfast_task), intent(in) :: task
    holdfast_task_done = raw_task_done(task%raw) /= 0
  end function

  type(holdfast_result) function holdfast_task_wait(task, timeout) result(outcome)
    class(holdfast_task), intent(in) :: task
    class(*), intent(in), optional :: timeout
    call adopt(raw_task_wait(task%raw, seconds(timeout)), outcome)
  end function

  ! Waits for a started batch, and hands over a result for each of its calls. Once only.
  type(holdfast_result) function holdfast_task_results(task, outcomes) result(outcome)
    class(holdfast_task), intent(in) :: task
    type(holdfast_result), allocatable, intent(out) :: outcomes(:)
    type(raw_result), allocatable :: raw(:)
    allocate (raw(task%calls))
    call adopt(raw_task_wait(task%raw, seconds()), outcome)
    if (outcome%ok) call adopt(raw_task_results(task%raw, raw, size(raw, kind=c_size_t)), outcome)
    call adopt_all(raw(:outcome%size), outcomes)
  end function

  subroutine holdfast_task_free(task)
    class(holdfast_task), intent(inout) :: task
    call raw_task_free(task%raw)
    task%raw = c_null_ptr
  end subroutine

  ! The next key, with its version; HOLDFAST_NOT_FOUND after the last.
  type(holdfast_result) function holdfast_cursor_next(cursor, key) result(outcome)
    class(holdfast_cursor), intent(inout) :: cursor
    character(:), allocatable, intent(out) :: key
    type(c_ptr) :: entries
    do while (cursor%left == 0)
      call adopt(raw_cursor_next(cursor%raw, entries), outcome)
      if (.not. outcome%ok) return
      cursor%left = int(outcome%size)
      call c_f_pointer(entries, cursor%page, [cursor%left])
    end do
    call copy_text(cursor%page(cursor%left)%key, key)
    outcome = holdfast_result(version=cursor%page(cursor%left)%version)
    cursor%left = cursor%left - 1
  end function

  subroutine holdfast_cursor_free(cursor)
    class(holdfast_cursor), intent(inout) :: cursor
    call raw_cursor_free(cursor%raw)
    cursor%raw = c_null_ptr
    cursor%left = 0
  end subroutine

end module
