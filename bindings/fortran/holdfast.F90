! Holdfast for Fortran 2018. holdfast/holdfast.h is the contract of each call.
!
! Each call is both a function, holdfast_put(store, ...), and a method, store%put(...). A key is a
! string without its trailing blanks. A value is a number, a logical, a string or an array, and is
! stored as it lies in memory. Times are in seconds, as reals or integers of any kind.
!
! - A value has up to 7 dimensions, and may be a section.
! - An array of strings passes through holdfast_strings, as keys and as values of one or two
!   dimensions: put_many(holdfast_strings(names), values). A bare one is refused, as gfortran takes
!   names(2:3) of a character(:) array for names(1:2). Strings come back in the results.
!   Under -Ofast the function's result lies on the stack, with 24 bytes for each string. Assign a
!   very long one to an allocatable array of type(holdfast_string) first.
! - A derived type is refused, as nothing says whether it holds addresses. Put its components. If
!   none is a pointer or allocatable, you may put transfer(cell, [0_int8]), and read it back with
!   cell = transfer(outcome%value, cell). That copies, and under -Ofast onto the stack. So view a
!   large array as integer(int8) instead, with c_f_pointer(c_loc(cells), bytes, [byte_count]).
! - get and wait return the value as a string, and get_into fills an array of numbers or a scalar.
! - put_many(keys, values) and get_many(keys, into) give key i the i-th equal part, such as
!   values(:, i). To read without `into`, leave it out; it may not be an absent optional argument.
! - put_array takes integers, reals and complex numbers. get_array(key, a, start=[11, 1]) fills a
!   from that corner, and array_shape(key, extents) gives the shape.
! - Versions, amounts and tickets are integer(int64). Counts, steps and parts may be of any kind.
! - Loop over cursor%next, ledger%claim and ledger%results until HOLDFAST_NOT_FOUND. End every
!   handle with its free. A close that succeeds frees the store; otherwise leave does.
! - One build serves programs under -Ofast, -fcoarray, -fdefault-real-8 and -fdefault-integer-8.
!   Components keep their kinds, so pass int(store%rank) to a promoted procedure of your own.
!
! gfortran does not describe these arrays clearly, so they may be INVALID_ARGUMENT:
! - One that an assignment from cshift, pack, reshape or the like has allocated. Allocate it first.
! - An array of class(*). Pass it within a select type.
! - A pointer to components, such as p => cells%depth. Pass cells%depth.
! - An assumed-size y(*). Pass y(:n).
! - The transpose of a part, such as z%re. Copy it to an array.
! - An empty expression or z(1:-1), except in put, put_if and get_into. Assign it to an allocatable
!   array.
!
! gfortran 12 crashes while it compiles put_array(key, z%im). Pass aimag(z).
#include "holdfast_fields.inc"
#include "holdfast_checkpointing.inc"

module holdfast
  use holdfast_raw
  use holdfast_raw_ensemble
  use holdfast_numbers
  use holdfast_handles
  use holdfast_elements
  use holdfast_logs
  use holdfast_ensemble
  use holdfast_field_sets
  use holdfast_checkpointing
  implicit none
  private
  public :: holdfast_result, holdfast_task, holdfast_cursor, holdfast_check, holdfast_task_done, &
            holdfast_task_wait, holdfast_task_results, holdfast_task_free, holdfast_cursor_next, &
            holdfast_cursor_free, holdfast_string, holdfast_strings
  public :: HOLDFAST_OK, HOLDFAST_NOT_FOUND, HOLDFAST_TIMEOUT, HOLDFAST_CONFLICT, &
            HOLDFAST_UNAVAILABLE, HOLDFAST_UNKNOWN, HOLDFAST_CANCELLED, HOLDFAST_FULL, &
            HOLDFAST_INVALID_ARGUMENT, HOLDFAST_CLOSED, HOLDFAST_FAILED, HOLDFAST_LOST, &
            HOLDFAST_TASK_FAILED, HOLDFAST_RETIRED, HOLDFAST_TRIMMED
  public :: holdfast_record, holdfast_log, holdfast_log_open, holdfast_log_append, &
            holdfast_log_read, holdfast_log_first, holdfast_log_end, holdfast_log_trim, &
            holdfast_log_free, holdfast_ledger_results
  public :: holdfast_open, holdfast_attach, holdfast_close, holdfast_leave, holdfast_down_ranks, &
            holdfast_get, holdfast_get_into, holdfast_put, holdfast_put_if, holdfast_erase, &
            holdfast_erase_if, holdfast_add, holdfast_wait, holdfast_settle, holdfast_get_many, &
            holdfast_put_many, holdfast_start_get_many, holdfast_start_put_many, holdfast_scan, &
            holdfast_scan_level, &
            holdfast_erase_prefix, holdfast_snapshot
  public :: holdfast_alive, holdfast_members, holdfast_member, HOLDFAST_MEMBER_RUNNING, &
            HOLDFAST_MEMBER_RESTARTING, HOLDFAST_MEMBER_DONE, HOLDFAST_MEMBER_GIVEN_UP
  public :: holdfast_confined, holdfast_stat, holdfast_get_range, holdfast_get_range_into, &
            holdfast_wait_version
  public :: holdfast_open_snapshot, holdfast_status, holdfast_put_array, holdfast_get_array, &
            holdfast_array_shape, holdfast_erase_array, holdfast_barrier, holdfast_checkpoints, &
            holdfast_checkpoints_open, holdfast_checkpoints_put, holdfast_checkpoints_latest, &
            holdfast_checkpoints_resume_alone, holdfast_checkpoints_resume_all, &
            holdfast_checkpoints_resume_member, holdfast_checkpoints_resume_group, &
            holdfast_checkpoints_ranks, holdfast_checkpoints_steps, &
            holdfast_checkpoints_resume, holdfast_checkpoints_get, holdfast_checkpoints_free, &
            holdfast_ledger, holdfast_ledger_open, holdfast_ledger_claim, holdfast_ledger_result, &
            holdfast_ledger_progress, holdfast_ledger_retire, holdfast_ledger_free, &
            holdfast_ledger_set_max_crashes, holdfast_ledger_failed, holdfast_ledger_retry_failed, &
            holdfast_claim, holdfast_claim_renew, holdfast_claim_finish, holdfast_claim_payload, &
            holdfast_ledger_open_growing, holdfast_ledger_add, holdfast_ledger_seal, &
            holdfast_ledger_payload
  public :: holdfast_checkpoints_put_fields, holdfast_checkpoints_put_file, &
            holdfast_checkpoints_start_put, holdfast_checkpoints_start_put_fields, &
            holdfast_checkpoints_wait, holdfast_checkpoints_parts_of, &
            holdfast_checkpoints_get_field, holdfast_checkpoints_get_bytes, &
            holdfast_checkpoints_get_file, holdfast_checkpoints_field_names, &
            holdfast_checkpoints_get_fields
  public :: holdfast_fields, holdfast_fields_add, holdfast_fields_add_bytes, &
            holdfast_fields_add_file, holdfast_fields_free, holdfast_fields_get, &
            holdfast_fields_get_bytes, holdfast_fields_names

  ! A field left as it is comes from the environment.
  type, public :: holdfast_options
    character(4096) :: dir = "", topology = "", restore = ""
    character(256) :: node = "", domain = "", address = "", ports = "", memory = "", &
                      log = ""
    integer :: rank = -1, size = 0, copies = 0, links = 0
    real(c_double) :: timeout = 0
    type(c_funptr) :: all_gather = c_null_funptr
    type(c_ptr) :: context = c_null_ptr
    real(c_double) :: retry_for = 0
  end type

  type, public, extends(store_handle) :: holdfast_store
    integer :: rank = -1, size = 0
  contains
    procedure :: open => holdfast_open, attach => holdfast_attach, close => holdfast_close, &
      leave => holdfast_leave, get => holdfast_get, &
      erase => holdfast_erase, erase_if => holdfast_erase_if, add => holdfast_add, &
      wait => holdfast_wait, settle => holdfast_settle, &
      start_get_many => holdfast_start_get_many, scan => holdfast_scan, &
      scan_level => holdfast_scan_level, &
      erase_prefix => holdfast_erase_prefix, snapshot => holdfast_snapshot
    procedure :: open_snapshot => holdfast_open_snapshot, status => holdfast_status, &
      array_shape => holdfast_array_shape, erase_array => holdfast_erase_array, &
      checkpoints => holdfast_checkpoints_open, ledger => holdfast_ledger_open, &
      growing_ledger => holdfast_ledger_open_growing
    procedure :: confined => holdfast_confined, stat => holdfast_stat, &
      get_range => holdfast_get_range, wait_version => holdfast_wait_version
    procedure :: log => holdfast_log_open, alive => holdfast_alive, members => holdfast_members
    procedure, private :: down_ranks32, down_ranks64, barrier32, barrier64
    generic :: down_ranks => down_ranks32, down_ranks64
    generic :: barrier => barrier32, barrier64
    procedure, private :: put0, put3, put4, put5, put6, put7, put_strings1, put_strings2
    generic :: put => put0, put3, put4, put5, put6, put7, put_strings1, put_strings2
    procedure, private :: put_if0, put_if3, put_if4, put_if5, put_if6, put_if7, &
      put_strings_if1, put_strings_if2
    generic :: put_if => put_if0, put_if3, put_if4, put_if5, put_if6, put_if7, &
      put_strings_if1, put_strings_if2
    procedure, private :: get_values, put_many_strings1, put_many_strings2, &
      start_put_many_strings1, start_put_many_strings2
    generic :: get_many => get_values
    generic :: put_many => put_many_strings1, put_many_strings2
    generic :: start_put_many => start_put_many_strings1, start_put_many_strings2
    procedure, private :: get_into0, get_into1, get_into2, get_into3, &
      get_into4, get_into5, get_into6, get_into7
    generic :: get_into => get_into0, get_into1, get_into2, get_into3, &
      get_into4, get_into5, get_into6, get_into7
    procedure, private :: range_into0, range_into1, range_into2, range_into3, &
      range_into4, range_into5, range_into6, range_into7
    generic :: get_range_into => range_into0, range_into1, range_into2, range_into3, &
      range_into4, range_into5, range_into6, range_into7
#define SECTION STORE_METHODS
#include "holdfast_kinds.inc"
  end type

  interface holdfast_down_ranks
    module procedure down_ranks32, down_ranks64
  end interface
  interface holdfast_barrier
    module procedure barrier32, barrier64
  end interface
  interface holdfast_put
    module procedure put0, put3, put4, put5, put6, put7, put_strings1, put_strings2
  end interface
  interface holdfast_put_if
    module procedure put_if0, put_if3, put_if4, put_if5, put_if6, put_if7, &
      put_strings_if1, put_strings_if2
  end interface
  interface holdfast_get_many
    module procedure get_values
  end interface
  interface holdfast_put_many
    module procedure put_many_strings1, put_many_strings2
  end interface
  interface holdfast_start_put_many
    module procedure start_put_many_strings1, start_put_many_strings2
  end interface
  interface holdfast_get_into
    module procedure get_into0, get_into1, get_into2, get_into3, &
      get_into4, get_into5, get_into6, get_into7
  end interface
  interface holdfast_get_range_into
    module procedure range_into0, range_into1, range_into2, range_into3, &
      range_into4, range_into5, range_into6, range_into7
  end interface
#define SECTION STORE_INTERFACES
#include "holdfast_kinds.inc"

contains

#define SECTION STORE_PROCEDURES
#include "holdfast_kinds.inc"

  type(holdfast_result) function holdfast_open(store, options) result(outcome)
    class(holdfast_store), intent(out) :: store
    type(holdfast_options), intent(in), optional :: options
    call connect(raw_open, store, options, outcome)
  end function

  type(holdfast_result) function holdfast_attach(store, options) result(outcome)
    class(holdfast_store), intent(out) :: store
    type(holdfast_options), intent(in), optional :: options
    call connect(raw_attach, store, options, outcome)
  end function

  subroutine connect(begin, store, options, outcome)
    procedure(raw_open) :: begin
    class(holdfast_store), intent(inout) :: store
    type(holdfast_options), intent(in), optional :: options
    type(holdfast_result), intent(out) :: outcome
    type(holdfast_options) :: given
    character(len(given%dir) + 1), allocatable, target :: texts(:)
    type(c_ptr) :: text(9)
    type(raw_options) :: raw
    integer :: i
    if (present(options)) given = options
    texts = [character(len(texts)) :: given%dir, given%node, given%domain, given%topology, &
             given%address, given%ports, given%memory, given%restore, given%log]
    do i = 1, size(text)
      texts(i) = trim(texts(i))//c_null_char
      text(i) = c_loc(texts(i))
    end do
    raw = raw_options(text(1), given%rank, given%size, text(2), text(3), text(4), text(5), &
                      text(6), given%copies, text(7), given%links, text(8), c_null_ptr, text(9), &
                      given%timeout, given%all_gather, c_null_funptr, given%context, &
                      given%retry_for)
    call adopt(begin(raw, c_sizeof(raw), store%raw), outcome)
    store%rank = raw_rank(store%raw)
    store%size = raw_size(store%raw)
  end subroutine

  ! Makes another handle. Its close frees only that handle.
  type(holdfast_result) function holdfast_confined(store, prefix, handle, read_only) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: prefix
    type(holdfast_store), intent(out) :: handle
    class(*), intent(in), optional :: read_only
    call adopt(raw_confine(store%raw, prefix, len_trim(prefix, c_size_t), &
                           merge(1_c_int, 0_c_int, is_set(read_only)), handle%raw), outcome)
    handle%rank = raw_rank(handle%raw)
    handle%size = raw_size(handle%raw)
  end function

  ! If it succeeds it also frees the store, so no other thread may be using it.
  type(holdfast_result) function holdfast_close(store, timeout) result(outcome)
    class(holdfast_store), intent(inout) :: store
    class(*), intent(in), optional :: timeout
    if (.not. c_associated(store%raw)) return
    call adopt(raw_close(store%raw, seconds(timeout)), outcome)
    if (outcome%status == HOLDFAST_OK) call store%leave()
  end function

  subroutine holdfast_leave(store)
    class(holdfast_store), intent(inout) :: store
    call raw_free(store%raw)
    store%raw = c_null_ptr
  end subroutine

  type(holdfast_result) function down_ranks32(store, ranks) result(outcome)
    class(holdfast_store), intent(in) :: store
    integer(c_int32_t), allocatable, intent(out) :: ranks(:)
    integer(c_int), allocatable :: room(:)
    allocate (room(store%size))
    call adopt(raw_down_ranks(store%raw, room, size(room, kind=c_size_t)), outcome)
    ranks = room(:outcome%size)
  end function

  type(holdfast_result) function down_ranks64(store, ranks) result(outcome)
    class(holdfast_store), intent(in) :: store
    integer(c_int64_t), allocatable, intent(out) :: ranks(:)
    integer(c_int32_t), allocatable :: narrow(:)
    outcome = down_ranks32(store, narrow)
    ranks = narrow
  end function

  type(holdfast_result) function holdfast_alive(store) result(outcome)
    class(holdfast_store), intent(in) :: store
    call adopt(raw_alive(store%raw), outcome)
  end function

  ! Member 0 is members(1).
  type(holdfast_result) function holdfast_members(store, members) result(outcome)
    class(holdfast_store), intent(in) :: store
    type(holdfast_member), allocatable, intent(out) :: members(:)
    type(holdfast_member), allocatable :: room(:)
    allocate (room(store%size))
    call adopt(raw_members(store%raw, room, size(room, kind=c_size_t)), outcome)
    members = room(:outcome%size)
  end function

  ! The value comes back as the string outcome%value. For arrays use get_into.
  type(holdfast_result) function holdfast_get(store, key) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in), target :: key
    call adopt(raw_run(store%raw, raw_call(op_get, trimmed(key))), outcome)
  end function

  ! Skips `offset` bytes, and reads up to `size`, or else all the rest, as the string outcome%value.
  type(holdfast_result) function holdfast_get_range(store, key, offset, size) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in), target :: key
    class(*), intent(in) :: offset
    class(*), intent(in), optional :: size
    type(raw_call) :: one
    one = raw_call(op_get_range, trimmed(key), amount=whole(offset))
    one%buffer%size = huge(one%buffer%size)
    if (present(size)) one%buffer%size = whole(size)
    if (one%buffer%size < 0) one%amount = no_number  ! C has no negative size to refuse.
    call adopt(raw_run(store%raw, one), outcome)
  end function

  ! `element` is an array's type, such as "f8". For plain bytes it is "", and there are no extents.
  type(holdfast_result) function holdfast_stat(store, key, extents, element) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: key
    integer(c_int64_t), allocatable, intent(out), optional :: extents(:)
    character(*), intent(out), optional :: element
    type(raw_array) :: array
    character(size(array%element)) :: text
    call adopt(raw_stat(store%raw, key, len_trim(key, c_size_t), array), outcome)
    if (present(extents)) extents = array%shape(:array%dimensions)
    text = transfer(array%element, text)
    if (present(element)) element = text(:index(text, c_null_char) - 1)
  end function

  ! One assumed-rank argument would do, but gfortran 12 then loses the length of a string.
#define CHECK call check_scalar
#define PACKED(value, fill) scalar_bytes(value)
#define DROP(value, bytes)
#define UNPACK(value, bytes, changed)
#define ANY_VALUE class(*)
#define PUT put0
#define PUT_IF put_if0
#define GET_INTO get_into0
#define RANGE_INTO range_into0
#include "holdfast_values.inc"
#undef CHECK
#undef PACKED
#undef DROP
#undef UNPACK
#define CHECK call check_array
#define PACKED pack_shaped
#define DROP call drop_bytes
#define UNPACK call unpack_bytes
#define ANY_VALUE type(*), dimension(:)
#define GET_INTO get_into1
#define RANGE_INTO range_into1
#include "holdfast_values.inc"
#define ANY_VALUE type(*), dimension(:,:)
#define GET_INTO get_into2
#define RANGE_INTO range_into2
#include "holdfast_values.inc"
#define ANY_VALUE type(*), dimension(:,:,:)
#define PUT put3
#define PUT_IF put_if3
#define GET_INTO get_into3
#define RANGE_INTO range_into3
#include "holdfast_values.inc"
#define ANY_VALUE type(*), dimension(:,:,:,:)
#define PUT put4
#define PUT_IF put_if4
#define GET_INTO get_into4
#define RANGE_INTO range_into4
#include "holdfast_values.inc"
#define ANY_VALUE type(*), dimension(:,:,:,:,:)
#define PUT put5
#define PUT_IF put_if5
#define GET_INTO get_into5
#define RANGE_INTO range_into5
#include "holdfast_values.inc"
#define ANY_VALUE type(*), dimension(:,:,:,:,:,:)
#define PUT put6
#define PUT_IF put_if6
#define GET_INTO get_into6
#define RANGE_INTO range_into6
#include "holdfast_values.inc"
#define ANY_VALUE type(*), dimension(:,:,:,:,:,:,:)
#define PUT put7
#define PUT_IF put_if7
#define GET_INTO get_into7
#define RANGE_INTO range_into7
#include "holdfast_values.inc"

#define SHAPE (:)
#define SHAPED(name) name/**/1
#include "holdfast_strings.inc"
#define SHAPE (:, :)
#define SHAPED(name) name/**/2
#include "holdfast_strings.inc"

  type(holdfast_result) function holdfast_erase(store, key) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in), target :: key
    call adopt(raw_run(store%raw, raw_call(op_erase, trimmed(key))), outcome)
  end function

  type(holdfast_result) function holdfast_erase_if(store, key, version) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in), target :: key
    integer(c_int64_t), intent(in) :: version
    call adopt(raw_run(store%raw, raw_call(op_erase_if, trimmed(key), version=version)), outcome)
  end function

  type(holdfast_result) function holdfast_add(store, key, amount) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in), target :: key
    integer(c_int64_t), intent(in) :: amount
    call adopt(raw_run(store%raw, raw_call(op_add, trimmed(key), amount=amount)), outcome)
  end function

  ! Waits for any version unless `newer_than` is given, and for 2 s unless `timeout` is.
  type(holdfast_result) function holdfast_wait(store, key, newer_than, timeout) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in), target :: key
    integer(c_int64_t), intent(in), optional :: newer_than
    class(*), intent(in), optional :: timeout
    call adopt(raw_run(store%raw, wait_call(op_wait, trimmed(key), newer_than, timeout)), outcome)
  end function

  ! The same, without the value.
  type(holdfast_result) function holdfast_wait_version(store, key, newer_than, timeout) &
      result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in), target :: key
    integer(c_int64_t), intent(in), optional :: newer_than
    class(*), intent(in), optional :: timeout
    call adopt(raw_run(store%raw, wait_call(op_wait_version, trimmed(key), newer_than, timeout)), &
               outcome)
  end function

  type(raw_call) function wait_call(op, key, newer_than, timeout) result(one)
    integer(c_int), intent(in) :: op
    type(raw_bytes), intent(in) :: key
    integer(c_int64_t), intent(in), optional :: newer_than
    class(*), intent(in), optional :: timeout
    one = raw_call(op, key, timeout=2)
    if (present(newer_than)) one%version = newer_than
    if (present(timeout)) one%timeout = seconds(timeout)
  end function

  type(holdfast_result) function holdfast_settle(store, ticket) result(outcome)
    class(holdfast_store), intent(in) :: store
    integer(c_int64_t), intent(in) :: ticket
    call adopt(raw_run(store%raw, raw_call(op_settle, ticket=ticket)), outcome)
  end function

  ! get_many: a result for each key, with its value.
  function get_values(store, keys) result(outcomes)
    class(holdfast_store), intent(in) :: store
    type(holdfast_string), intent(in), target :: keys(:)
    type(holdfast_result), allocatable :: outcomes(:)
    call run_all(store, calls_on(op_get, keys, raw_bytes()), outcomes)
  end function

  ! With `into`, key i is read into its i-th equal part, such as into(:, i).
  subroutine get_many(store, keys, into, declared, outcomes)
    class(holdfast_store), intent(in) :: store
    type(holdfast_string), intent(in), target :: keys(:)
    type(*), intent(inout), target :: into(..)
    type(declared_type), intent(in) :: declared
    type(holdfast_result), allocatable, intent(out) :: outcomes(:)
    type(raw_bytes) :: packed
    call refuse_all(into, declared, size(keys), outcomes)
    if (allocated(outcomes)) return
    packed = array_bytes(into, declared)
    call run_all(store, calls_on(op_get_into, keys, packed), outcomes)
    call unpack_bytes(into, packed, packed%size)
  end subroutine

  ! A result for each key. Key i gets the i-th equal part of `values`, such as values(:, i).
  subroutine put_many(store, keys, values, declared, outcomes)
    class(holdfast_store), intent(in) :: store
    type(holdfast_string), intent(in), target :: keys(:)
    type(*), intent(in), target :: values(..)
    type(declared_type), intent(in) :: declared
    type(holdfast_result), allocatable, intent(out) :: outcomes(:)
    type(raw_bytes) :: packed
    call refuse_all(values, declared, size(keys), outcomes)
    if (allocated(outcomes)) return
    packed = array_bytes(values, declared)
    call run_all(store, calls_on(op_put, keys, packed), outcomes)
    call drop_bytes(values, packed)
  end subroutine

  ! The non-blocking forms. Take the results with task%results, then free the task.
  type(holdfast_result) function holdfast_start_get_many(store, keys, task) result(outcome)
    class(holdfast_store), intent(in) :: store
    type(holdfast_string), intent(in), target :: keys(:)
    type(holdfast_task), intent(out) :: task
    call start_all(store, calls_on(op_get, keys, raw_bytes()), task, outcome)
  end function

  type(holdfast_result) function start_put_many(store, keys, values, declared, task) result(outcome)
    class(holdfast_store), intent(in) :: store
    type(holdfast_string), intent(in), target :: keys(:)
    type(*), intent(in), target :: values(..)
    type(declared_type), intent(in) :: declared
    type(holdfast_task), intent(out) :: task
    type(raw_bytes) :: packed
    call check_array(values, outcome, declared)
    if (.not. outcome%ok) return
    packed = array_bytes(values, declared)
    call start_all(store, calls_on(op_put, keys, packed), task, outcome)
    call drop_bytes(values, packed)
  end function

  type(holdfast_result) function holdfast_scan(store, prefix, cursor) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: prefix
    type(holdfast_cursor), intent(out) :: cursor
    call adopt(raw_scan(store%raw, prefix, len_trim(prefix, c_size_t), cursor%raw), outcome)
  end function

  type(holdfast_result) function holdfast_scan_level(store, prefix, cursor) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: prefix
    type(holdfast_cursor), intent(out) :: cursor
    call adopt(raw_scan_level(store%raw, prefix, len_trim(prefix, c_size_t), cursor%raw), outcome)
  end function

  type(holdfast_result) function holdfast_erase_prefix(store, prefix, task) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: prefix
    type(holdfast_task), intent(out) :: task
    call adopt(raw_erase_prefix(store%raw, prefix, len_trim(prefix, c_size_t), task%raw), outcome)
  end function

  type(holdfast_result) function holdfast_snapshot(store, path, task, prefix) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: path
    type(holdfast_task), intent(out) :: task
    character(*), intent(in), optional :: prefix
    if (present(prefix)) then
      call adopt(raw_snapshot_prefix(store%raw, trim(path)//c_null_char, prefix, &
                                     len_trim(prefix, c_size_t), task%raw), outcome)
    else
      call adopt(raw_snapshot(store%raw, trim(path)//c_null_char, task%raw), outcome)
    end if
  end function

  type(holdfast_result) function holdfast_open_snapshot(store, path) result(outcome)
    class(holdfast_store), intent(out) :: store
    character(*), intent(in) :: path
    call adopt(raw_open_snapshot(trim(path)//c_null_char, store%raw), outcome)
    store%size = raw_size(store%raw)
  end function

  ! The text of `holdfast status --json` comes back as outcome%value.
  type(holdfast_result) function holdfast_status(store) result(outcome)
    class(holdfast_store), intent(in) :: store
    call adopt(raw_status_json(store%raw, 0.1_c_double), outcome)
  end function

  type(holdfast_result) function put_array(store, key, values, declared) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: key
    type(*), intent(in), target :: values(..)
    type(declared_type), intent(in) :: declared
    type(raw_array) :: array
    type(raw_bytes) :: packed
    packed = pack_bytes(values, filled, declared)
    call describe(values, declared%kind, packed, array)
    call adopt(raw_put_array(store%raw, key, len_trim(key, c_size_t), array), outcome)
    call drop_bytes(values, packed)
  end function

  ! `values` has the array's type and shape, or with `start` that of the section which begins there.
  type(holdfast_result) function get_array(store, key, values, declared, start) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: key
    type(*), intent(inout), target :: values(..)
    type(declared_type), intent(in) :: declared
    type(*), intent(in), target, optional :: start(..)
    type(raw_array) :: array
    type(raw_slice), allocatable :: slices(:)
    type(raw_bytes) :: packed
    packed = pack_bytes(values, unfilled, declared)
    call describe(values, declared%kind, packed, array)
    call find_section(array, start, slices)
    call adopt(raw_get_array(store%raw, key, len_trim(key, c_size_t), slices, &
                             size(slices, kind=c_size_t), array), outcome)
    call unpack_bytes(values, packed, merge(packed%size, 0_c_size_t, outcome%ok))
  end function

  type(holdfast_result) function holdfast_array_shape(store, key, extents) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: key
    integer(c_int64_t), allocatable, intent(out) :: extents(:)
    type(raw_array) :: array
    call adopt(raw_describe_array(store%raw, key, len_trim(key, c_size_t), array), outcome)
    if (outcome%ok) extents = array%shape(:array%dimensions)
  end function

  type(holdfast_result) function holdfast_erase_array(store, key) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: key
    call adopt(raw_erase_array(store%raw, key, len_trim(key, c_size_t)), outcome)
  end function

  ! Keeps 2 steps unless `keep` is given.
  type(holdfast_result) function holdfast_checkpoints_open(store, name, parts, saved, keep) &
      result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: name
    class(*), intent(in) :: parts
    type(holdfast_checkpoints), intent(out) :: saved
    class(*), intent(in), optional :: keep
    integer(c_int64_t) :: kept
    kept = 2
    if (present(keep)) kept = whole(keep)
    call adopt(raw_checkpoints_open(store%raw, name, len_trim(name, c_size_t), whole(parts), &
                                    kept, saved%raw), outcome)
  end function

  type(holdfast_result) function barrier32(store, name, ranks, timeout) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: name
    integer(c_int32_t), allocatable, intent(out), optional :: ranks(:)
    class(*), intent(in), optional :: timeout
    integer(c_int), allocatable :: room(:)
    allocate (room(store%size))
    call adopt(raw_barrier(store%raw, name, len_trim(name, c_size_t), seconds(timeout), room, &
                           size(room, kind=c_size_t)), outcome)
    if (present(ranks)) ranks = room(:min(outcome%size, size(room, kind=kind(outcome%size))))
  end function

  type(holdfast_result) function barrier64(store, name, ranks, timeout) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: name
    integer(c_int64_t), allocatable, intent(out) :: ranks(:)
    class(*), intent(in), optional :: timeout
    integer(c_int32_t), allocatable :: narrow(:)
    outcome = barrier32(store, name, narrow, timeout)
    ranks = narrow
  end function

  ! The lease is 60 s unless it is given.
  type(holdfast_result) function holdfast_ledger_open(store, name, count, ledger, lease) &
      result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: name
    class(*), intent(in) :: count
    type(holdfast_ledger), intent(out) :: ledger
    class(*), intent(in), optional :: lease
    call adopt(raw_ledger_open(store%raw, name, len_trim(name, c_size_t), whole(count), &
                               lease_of(lease), ledger%raw), outcome)
  end function

  ! It begins with `count` tasks, which may be 0.
  type(holdfast_result) function holdfast_ledger_open_growing(store, name, count, ledger, lease) &
      result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: name
    class(*), intent(in) :: count
    type(holdfast_ledger), intent(out) :: ledger
    class(*), intent(in), optional :: lease
    call adopt(raw_ledger_open_growing(store%raw, name, len_trim(name, c_size_t), whole(count), &
                                       lease_of(lease), ledger%raw), outcome)
  end function

  real(c_double) function lease_of(lease)
    class(*), intent(in), optional :: lease
    lease_of = 60
    if (present(lease)) lease_of = seconds(lease)
  end function

  type(holdfast_result) function holdfast_log_open(store, name, log) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: name
    type(holdfast_log), intent(out) :: log
    call adopt(raw_log_open(store%raw, name, len_trim(name, c_size_t), log%raw), outcome)
  end function

  function calls_on(op, keys, values) result(calls)
    integer(c_int), intent(in) :: op
    type(holdfast_string), intent(in), target :: keys(:)
    type(raw_bytes), intent(in) :: values
    type(raw_call), allocatable :: calls(:)
    type(raw_bytes) :: part
    integer :: i
    allocate (calls(size(keys)))
    do i = 1, size(keys)
      part = part_of(values, i, size(keys))
      calls(i) = raw_call(op, key_in(keys(i)))
      if (op == op_put) calls(i)%value = part
      if (op == op_get_into) calls(i)%buffer = part
    end do
  end function

  ! The calls point into `text`.
  function puts_of_strings(keys, values, count, text) result(calls)
    type(holdfast_string), intent(in), target :: keys(:)
    integer, intent(in) :: count
    type(holdfast_string), intent(in) :: values(count)
    type(holdfast_string), intent(out), target :: text
    type(raw_call), allocatable :: calls(:)
    type(raw_bytes), allocatable :: parts(:)
    allocate (parts(size(keys)))
    call join(values, count, text, parts)
    calls = calls_on(op_put, keys, raw_bytes())
    calls%value = parts
  end function

  ! Allocates `outcomes` only if a batch cannot take such values.
  subroutine refuse_all(values, declared, count, outcomes)
    type(*), intent(in) :: values(..)
    type(declared_type), intent(in) :: declared
    integer, intent(in) :: count
    type(holdfast_result), allocatable, intent(out) :: outcomes(:)
    type(holdfast_result) :: outcome
    call check_array(values, outcome, declared)
    if (.not. outcome%ok) allocate (outcomes(count), source=outcome)
  end subroutine

  subroutine run_all(store, calls, outcomes)
    class(holdfast_store), intent(in) :: store
    type(raw_call), intent(in) :: calls(:)
    type(holdfast_result), allocatable, intent(out) :: outcomes(:)
    type(raw_result), allocatable :: raw(:)
    integer(c_int) :: first_failure
    allocate (raw(size(calls)))
    first_failure = raw_batch(store%raw, calls, size(calls, kind=c_size_t), raw)
    call adopt_all(raw, outcomes)
  end subroutine

  subroutine start_all(store, calls, task, outcome)
    class(holdfast_store), intent(in) :: store
    type(raw_call), intent(in) :: calls(:)
    type(holdfast_task), intent(out) :: task
    type(holdfast_result), intent(out) :: outcome
    call adopt(raw_start(store%raw, calls, size(calls, kind=c_size_t), task%raw), outcome)
    task%calls = size(calls)
  end subroutine

end module
