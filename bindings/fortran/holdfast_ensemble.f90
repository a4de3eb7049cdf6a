! Checkpoints and the task ledger. Programs get these through the module `holdfast`.
module holdfast_ensemble
  use holdfast_raw
  use holdfast_raw_ensemble
  use holdfast_numbers
  use holdfast_handles
  use holdfast_elements
  use holdfast_logs
  implicit none
  private
  public :: find_section

  type, public :: holdfast_ledger
    type(c_ptr) :: raw = c_null_ptr
  contains
    procedure :: claim => holdfast_ledger_claim, result => holdfast_ledger_result, &
      progress => holdfast_ledger_progress, retire => holdfast_ledger_retire, &
      set_max_crashes => holdfast_ledger_set_max_crashes, failed => holdfast_ledger_failed, &
      retry_failed => holdfast_ledger_retry_failed, free => holdfast_ledger_free
    procedure :: results => holdfast_ledger_results, add => holdfast_ledger_add, &
      seal => holdfast_ledger_seal, payload => holdfast_ledger_payload
  end type

  type, public :: holdfast_claim
    integer(c_int64_t) :: index = -1  ! Of the task, from 0 as in the other languages.
    type(raw_claim), private :: raw = raw_claim()
    type(c_ptr), private :: ledger = c_null_ptr
  contains
    procedure :: renew => holdfast_claim_renew, finish => holdfast_claim_finish, &
      payload => holdfast_claim_payload
  end type

  public :: holdfast_ledger_claim, holdfast_ledger_result, holdfast_ledger_results, &
            holdfast_ledger_progress, holdfast_ledger_retire, holdfast_ledger_free, &
            holdfast_claim_renew, holdfast_claim_finish
  public :: holdfast_ledger_set_max_crashes, holdfast_ledger_failed, holdfast_ledger_retry_failed
  public :: holdfast_ledger_add, holdfast_ledger_seal, holdfast_ledger_payload, &
            holdfast_claim_payload

  interface
    type(raw_result) function raw_ledger_results(ledger, from, stop, records) &
        bind(c, name="holdfast_ledger_results")
      import
      type(c_ptr), value :: ledger
      integer(c_int64_t), value :: from, stop
      type(raw_records), intent(inout) :: records
    end function
  end interface

contains

  ! As much of a stored array as fits `array`, from the indices in `start` on. Without it, all.
  ! `start` is not of class(*), to which gfortran 12 passes the wrong elements of axes%first.
  ! For a function whose result is an array, gfortran 15 reads `start` even if it is absent.
  subroutine find_section(array, start, slices)
    type(raw_array), intent(inout) :: array
    type(*), intent(in), target, optional :: start(..)
    type(raw_slice), allocatable, intent(out) :: slices(:)
    type(raw_bytes) :: packed
    type(raw_array) :: indices
    integer(c_int64_t) :: first
    integer :: axis
    allocate (slices(0))
    if (.not. present(start)) return
    packed = pack_bytes(start, filled)
    call describe(start, 0_c_int, packed, indices)
    if (indices%dimensions < 0) array%dimensions = -1  ! Refused.
    slices = [(raw_slice(), axis=1, min(size(start), size(array%shape)))]
    do axis = 1, size(slices)
      ! An index below 1 selects nothing, and so the shapes differ.
      first = index_in(indices, int(axis - 1, c_size_t))
      if (first >= 1) slices(axis) = raw_slice(start=first - 1, stop=first - 1 + array%shape(axis))
    end do
    call drop_bytes(start, packed)
  end subroutine

  ! Waits for a task; HOLDFAST_NOT_FOUND once all are finished, or else HOLDFAST_TASK_FAILED.
  type(holdfast_result) function holdfast_ledger_claim(ledger, task) result(outcome)
    class(holdfast_ledger), intent(in) :: ledger
    type(holdfast_claim), intent(out) :: task
    call adopt(raw_ledger_claim(ledger%raw, task%raw), outcome)
    if (outcome%ok) task%index = task%raw%index
    task%ledger = ledger%raw
  end function

  ! outcome%number is 1 while the claim stands.
  type(holdfast_result) function holdfast_claim_renew(task) result(outcome)
    class(holdfast_claim), intent(in) :: task
    call adopt(raw_ledger_renew(task%ledger, task%raw), outcome)
  end function

  ! outcome%number is 1 for the one claim that finishes the task. For numbers, use transfer().
  ! That one also adds a task for each of more=holdfast_strings(payloads), with its trailing blanks.
  type(holdfast_result) function holdfast_claim_finish(task, text, more) result(outcome)
    class(holdfast_claim), intent(inout) :: task
    character(*), intent(in), optional :: text
    type(holdfast_string), intent(in), optional :: more(:)
    type(holdfast_string), target :: joined
    type(raw_bytes), allocatable :: payloads(:)
    integer(c_size_t) :: count
    count = 0
    if (present(more)) count = size(more)
    allocate (payloads(count))
    if (present(more)) call join(more, size(more), joined, payloads)
    if (present(text)) then
      call adopt(raw_ledger_finish(task%ledger, task%raw, text, len(text, c_size_t), payloads, &
                                   count), outcome)
    else
      call adopt(raw_ledger_finish(task%ledger, task%raw, "", 0_c_size_t, payloads, count), outcome)
    end if
  end function

  ! The payload comes back as outcome%value.
  type(holdfast_result) function holdfast_claim_payload(task) result(outcome)
    class(holdfast_claim), intent(in) :: task
    call adopt(raw_ledger_payload(task%ledger, task%index), outcome)
  end function

  type(holdfast_result) function holdfast_ledger_payload(ledger, index) result(outcome)
    class(holdfast_ledger), intent(in) :: ledger
    class(*), intent(in) :: index
    call adopt(raw_ledger_payload(ledger%raw, whole(index)), outcome)
  end function

  ! outcome%number is the new task's index.
  type(holdfast_result) function holdfast_ledger_add(ledger, text) result(outcome)
    class(holdfast_ledger), intent(in) :: ledger
    character(*), intent(in) :: text
    call adopt(raw_ledger_add(ledger%raw, text, len(text, c_size_t)), outcome)
  end function

  type(holdfast_result) function holdfast_ledger_seal(ledger) result(outcome)
    class(holdfast_ledger), intent(in) :: ledger
    call adopt(raw_ledger_seal(ledger%raw), outcome)
  end function

  type(holdfast_result) function holdfast_ledger_result(ledger, index) result(outcome)
    class(holdfast_ledger), intent(in) :: ledger
    class(*), intent(in) :: index
    call adopt(raw_ledger_result(ledger%raw, whole(index)), outcome)
  end function

  ! Some of the finished tasks from `from` on. outcome%number is the task to read on from, until the
  ! status is HOLDFAST_NOT_FOUND.
  type(holdfast_result) function holdfast_ledger_results(ledger, from, records, stop) &
      result(outcome)
    class(holdfast_ledger), intent(in) :: ledger
    class(*), intent(in) :: from
    type(holdfast_record), allocatable, intent(out) :: records(:)
    class(*), intent(in), optional :: stop
    type(raw_records) :: batch
    type(raw_result) :: raw
    integer(c_int64_t) :: limit
    limit = huge(limit)
    if (present(stop)) limit = whole(stop)
    raw = raw_ledger_results(ledger%raw, whole(from), limit, batch)
    call adopt_records(raw, batch, records, outcome)
  end function

  type(holdfast_result) function holdfast_ledger_progress(ledger) result(outcome)
    class(holdfast_ledger), intent(in) :: ledger
    call adopt(raw_ledger_progress(ledger%raw), outcome)
  end function

  type(holdfast_result) function holdfast_ledger_set_max_crashes(ledger, count) result(outcome)
    class(holdfast_ledger), intent(in) :: ledger
    class(*), intent(in) :: count
    call adopt(raw_ledger_set_max_crashes(ledger%raw, whole(count)), outcome)
  end function

  type(holdfast_result) function holdfast_ledger_failed(ledger, indices) result(outcome)
    class(holdfast_ledger), intent(in) :: ledger
    integer(c_int64_t), allocatable, intent(out) :: indices(:)
    type(raw_result) :: raw
    allocate (indices(0))
    do
      raw = raw_ledger_failed(ledger%raw, indices, size(indices, kind=c_size_t))
      if (raw%value%size <= size(indices, kind=c_size_t)) exit
      deallocate (indices)
      allocate (indices(raw%value%size))
    end do
    indices = indices(:raw%value%size)
    call adopt(raw, outcome)
  end function

  ! outcome%number counts the tasks that were put back.
  type(holdfast_result) function holdfast_ledger_retry_failed(ledger) result(outcome)
    class(holdfast_ledger), intent(in) :: ledger
    call adopt(raw_ledger_retry_failed(ledger%raw), outcome)
  end function

  type(holdfast_result) function holdfast_ledger_retire(ledger) result(outcome)
    class(holdfast_ledger), intent(in) :: ledger
    call adopt(raw_ledger_retire(ledger%raw), outcome)
  end function

  subroutine holdfast_ledger_free(ledger)
    class(holdfast_ledger), intent(inout) :: ledger
    call raw_ledger_free(ledger%raw)
    ledger%raw = c_null_ptr
  end subroutine

end module
