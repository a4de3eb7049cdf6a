! The C API of holdfast/holdfast.h, as Fortran sees it. Programs use the module `holdfast`.
module holdfast_raw
  use, intrinsic :: iso_c_binding
  implicit none

  enum, bind(c)
    enumerator :: op_get = 0, op_get_into, op_put, op_put_if, op_erase, op_erase_if, op_add, &
                  op_wait, op_settle, op_get_range, op_get_range_into, op_wait_version
  end enum

  ! Whether pack_bytes copies the elements of a section with gaps, or only makes room for them.
  integer(c_int), parameter :: filled = 1, unfilled = 0

  enum, bind(c)
    enumerator :: HOLDFAST_MEMBER_RUNNING = 0, HOLDFAST_MEMBER_RESTARTING, HOLDFAST_MEMBER_DONE, &
                  HOLDFAST_MEMBER_GIVEN_UP
  end enum

  type, bind(c) :: holdfast_member
    integer(c_int) :: state, program, number, restarts, failures, has_step
    integer(c_int64_t) :: step
    real(c_double) :: age
  end type

  type, bind(c) :: raw_bytes
    type(c_ptr) :: data = c_null_ptr
    integer(c_size_t) :: size = 0
  end type

  type, bind(c) :: raw_result
    integer(c_int) :: status
    type(c_ptr) :: message
    integer(c_int64_t) :: version, number, ticket
    type(raw_bytes) :: value
    integer(c_int64_t) :: tag
    type(c_ptr) :: owner
  end type

  type :: store_handle
    type(c_ptr) :: raw = c_null_ptr
  end type

  ! Of an array's elements, as the program declares them.
  type, bind(c) :: declared_type
    integer(c_int) :: kind
    integer(c_size_t) :: bytes
  end type

  type, bind(c) :: raw_call
    integer(c_int) :: op = op_get
    type(raw_bytes) :: key = raw_bytes(), value = raw_bytes(), buffer = raw_bytes()
    integer(c_int64_t) :: version = 0, amount = 0, ticket = 0
    real(c_double) :: timeout = 0
    integer(c_int64_t) :: tag = 0
  end type

  type, bind(c) :: raw_options
    type(c_ptr) :: dir
    integer(c_int) :: rank, size
    type(c_ptr) :: node, domain, topology, address, ports
    integer(c_int) :: copies
    type(c_ptr) :: memory
    integer(c_int) :: links
    type(c_ptr) :: restore, reads, log
    real(c_double) :: timeout
    type(c_funptr) :: all_gather, interrupted
    type(c_ptr) :: context
    real(c_double) :: retry_for
  end type

  type, bind(c) :: raw_entry
    type(raw_bytes) :: key
    integer(c_int64_t) :: version
  end type

  interface
    type(raw_bytes) function raw_pack(object, fill, may_be_assumed_size, own, declared) &
        bind(c, name="holdfast_fortran_pack")
      import
      type(*), intent(in), target :: object(..)
      integer(c_int), value :: fill, may_be_assumed_size
      type(c_ptr), value :: own
      type(declared_type), intent(in), optional :: declared
    end function

    type(c_ptr) function holdfast_fortran_own_descriptor(object)
      import
      type(*), intent(in) :: object(..)
    end function

    subroutine raw_unpack(object, packed, changed, own) bind(c, name="holdfast_fortran_unpack")
      import
      type(*), target :: object(..)
      type(raw_bytes), intent(in) :: packed
      integer(c_size_t), value :: changed
      type(c_ptr), value :: own
    end subroutine

    subroutine drop_bytes(object, packed) bind(c, name="holdfast_fortran_drop")
      import
      type(*), intent(in), target :: object(..)
      type(raw_bytes), intent(in) :: packed
    end subroutine

    integer(c_size_t) function strlen(text) bind(c)
      import
      type(c_ptr), value :: text
    end function

    subroutine fill_new(to, from, size) bind(c, name="holdfast_fortran_fill_new")
      import
      character(kind=c_char), intent(out) :: to(*)
      type(c_ptr), value :: from
      integer(c_size_t), value :: size
    end subroutine

    type(raw_result) function raw_open(options, size, store) bind(c, name="holdfast_open_sized")
      import
      type(raw_options), intent(in) :: options
      integer(c_size_t), value :: size
      type(c_ptr), intent(out) :: store
    end function

    type(raw_result) function raw_attach(options, size, store) bind(c, name="holdfast_attach_sized")
      import
      type(raw_options), intent(in) :: options
      integer(c_size_t), value :: size
      type(c_ptr), intent(out) :: store
    end function

    type(raw_result) function raw_confine(store, prefix, length, read_only, confined) &
        bind(c, name="holdfast_confine")
      import
      type(c_ptr), value :: store
      character(kind=c_char), intent(in) :: prefix(*)
      integer(c_size_t), value :: length
      integer(c_int), value :: read_only
      type(c_ptr), intent(out) :: confined
    end function

    type(raw_result) function raw_close(store, timeout) bind(c, name="holdfast_close")
      import
      type(c_ptr), value :: store
      real(c_double), value :: timeout
    end function

    type(raw_result) function raw_open_snapshot(path, store) bind(c, name="holdfast_open_snapshot")
      import
      character(kind=c_char), intent(in) :: path(*)
      type(c_ptr), intent(out) :: store
    end function

    type(raw_result) function raw_status_json(store, interval) bind(c, name="holdfast_status_json")
      import
      type(c_ptr), value :: store
      real(c_double), value :: interval
    end function

    subroutine raw_free(store) bind(c, name="holdfast_free")
      import
      type(c_ptr), value :: store
    end subroutine

    integer(c_int) function raw_rank(store) bind(c, name="holdfast_rank")
      import
      type(c_ptr), value :: store
    end function

    integer(c_int) function raw_size(store) bind(c, name="holdfast_size")
      import
      type(c_ptr), value :: store
    end function

    type(raw_result) function raw_down_ranks(store, ranks, capacity) &
        bind(c, name="holdfast_down_ranks")
      import
      type(c_ptr), value :: store
      integer(c_int), intent(out) :: ranks(*)
      integer(c_size_t), value :: capacity
    end function

    type(raw_result) function raw_alive(store) bind(c, name="holdfast_alive")
      import
      type(c_ptr), value :: store
    end function

    type(raw_result) function raw_members(store, members, capacity) bind(c, name="holdfast_members")
      import
      type(c_ptr), value :: store
      type(holdfast_member), intent(out) :: members(*)
      integer(c_size_t), value :: capacity
    end function

    subroutine raw_release(raw) bind(c, name="holdfast_release")
      import
      type(raw_result), intent(inout) :: raw
    end subroutine

    type(raw_result) function raw_run(store, one) bind(c, name="holdfast_run")
      import
      type(c_ptr), value :: store
      type(raw_call), intent(in) :: one
    end function

    integer(c_int) function raw_batch(store, calls, count, results) bind(c, name="holdfast_batch")
      import
      type(c_ptr), value :: store
      type(raw_call), intent(in) :: calls(*)
      integer(c_size_t), value :: count
      type(raw_result), intent(inout) :: results(*)
    end function

    type(raw_result) function raw_start(store, calls, count, task) bind(c, name="holdfast_start")
      import
      type(c_ptr), value :: store
      type(raw_call), intent(in) :: calls(*)
      integer(c_size_t), value :: count
      type(c_ptr), intent(out) :: task
    end function

    type(raw_result) function raw_erase_prefix(store, prefix, length, task) &
        bind(c, name="holdfast_erase_prefix")
      import
      type(c_ptr), value :: store
      character(kind=c_char), intent(in) :: prefix(*)
      integer(c_size_t), value :: length
      type(c_ptr), intent(out) :: task
    end function

    type(raw_result) function raw_snapshot(store, path, task) bind(c, name="holdfast_snapshot")
      import
      type(c_ptr), value :: store
      character(kind=c_char), intent(in) :: path(*)
      type(c_ptr), intent(out) :: task
    end function

    type(raw_result) function raw_snapshot_prefix(store, path, prefix, length, task) &
        bind(c, name="holdfast_snapshot_prefix")
      import
      type(c_ptr), value :: store
      character(kind=c_char), intent(in) :: path(*), prefix(*)
      integer(c_size_t), value :: length
      type(c_ptr), intent(out) :: task
    end function

    integer(c_int) function raw_task_done(task) bind(c, name="holdfast_task_done")
      import
      type(c_ptr), value :: task
    end function

    type(raw_result) function raw_task_wait(task, timeout) bind(c, name="holdfast_task_wait")
      import
      type(c_ptr), value :: task
      real(c_double), value :: timeout
    end function

    type(raw_result) function raw_task_results(task, results, capacity) &
        bind(c, name="holdfast_task_results")
      import
      type(c_ptr), value :: task
      type(raw_result), intent(inout) :: results(*)
      integer(c_size_t), value :: capacity
    end function

    subroutine raw_task_free(task) bind(c, name="holdfast_task_free")
      import
      type(c_ptr), value :: task
    end subroutine

    type(raw_result) function raw_scan(store, prefix, length, cursor) bind(c, name="holdfast_scan")
      import
      type(c_ptr), value :: store
      character(kind=c_char), intent(in) :: prefix(*)
      integer(c_size_t), value :: length
      type(c_ptr), intent(out) :: cursor
    end function

    type(raw_result) function raw_scan_level(store, prefix, length, cursor) &
        bind(c, name="holdfast_scan_level")
      import
      type(c_ptr), value :: store
      character(kind=c_char), intent(in) :: prefix(*)
      integer(c_size_t), value :: length
      type(c_ptr), intent(out) :: cursor
    end function

    type(raw_result) function raw_cursor_next(cursor, entries) bind(c, name="holdfast_cursor_next")
      import
      type(c_ptr), value :: cursor
      type(c_ptr), intent(out) :: entries
    end function

    subroutine raw_cursor_free(cursor) bind(c, name="holdfast_cursor_free")
      import
      type(c_ptr), value :: cursor
    end subroutine
  end interface

contains

  subroutine copy_text(bytes, text)
    type(raw_bytes), intent(in) :: bytes
    character(:), allocatable, intent(out) :: text
    allocate (character(bytes%size) :: text)
    if (bytes%size > 0) call fill_new(text, bytes%data, bytes%size)
  end subroutine

  ! The bytes of a string without its trailing blanks, which Fortran pads with.
  type(raw_bytes) function trimmed(text)
    character(*), intent(in), target :: text
    trimmed = raw_bytes(c_null_ptr, len_trim(text))
    if (trimmed%size > 0) trimmed%data = c_loc(text)
  end function

  ! For an argument of assumed rank, which may also be of assumed size. That is refused.
  type(raw_bytes) function pack_bytes(object, fill, declared)
    type(*), intent(in), target :: object(..)
    integer(c_int), intent(in) :: fill
    type(declared_type), intent(in), optional :: declared
    pack_bytes = raw_pack(object, fill, merge(1_c_int, 0_c_int, size(object, kind=c_int64_t) < 0), &
                          holdfast_fortran_own_descriptor(object), declared)
  end function

  type(raw_bytes) function pack_shaped(object, fill, declared)
    type(*), intent(in), target :: object(..)
    integer(c_int), intent(in) :: fill
    type(declared_type), intent(in), optional :: declared
    pack_shaped = raw_pack(object, fill, 0_c_int, holdfast_fortran_own_descriptor(object), declared)
  end function

  subroutine unpack_bytes(object, packed, changed)
    type(*), target :: object(..)
    type(raw_bytes), intent(in) :: packed
    integer(c_size_t), intent(in) :: changed
    call raw_unpack(object, packed, changed, holdfast_fortran_own_descriptor(object))
  end subroutine

  ! gfortran 12's storage_size leaves out the length of a polymorphic string.
  type(raw_bytes) function scalar_bytes(object)
    class(*), intent(in), target :: object
    integer, parameter :: wide = max(selected_char_kind("ISO_10646"), kind("a"))
    scalar_bytes = raw_bytes(address_of(object), storage_size(object, c_size_t)/8)
    ! Each has its own construct, as the two may be of one kind.
    select type (object)
    type is (character(*))
      scalar_bytes%size = len(object, c_size_t)
    end select
    select type (object)
    type is (character(*, kind=wide))
      scalar_bytes%size = len(object, c_size_t)*(storage_size(char(0, wide), c_size_t)/8)
    end select
  end function

  type(c_ptr) function address_of(object)
    type(*), intent(in), target :: object
    address_of = c_loc(object)
  end function

  ! Like pack_bytes. For a scalar, memory that every call refuses.
  type(raw_bytes) function array_bytes(object, declared)
    type(*), intent(in), target :: object(..)
    type(declared_type), intent(in), optional :: declared
    array_bytes = pack_bytes(object, filled, declared)
    if (rank(object) == 0) array_bytes = raw_bytes(c_null_ptr, 1)
  end function

  ! The index-th of `count` equal parts. If they cannot be equal, memory that every call refuses.
  type(raw_bytes) function part_of(whole, index, count) result(part)
    type(raw_bytes), intent(in) :: whole
    integer, intent(in) :: index, count
    integer(c_int8_t), pointer :: bytes(:)
    part = raw_bytes(c_null_ptr, whole%size/count)
    if (part%size*count /= whole%size) part%size = 1
    if (part%size*count /= whole%size .or. part%size == 0 .or. .not. c_associated(whole%data)) return
    call c_f_pointer(whole%data, bytes, [whole%size])
    part%data = c_loc(bytes((index - 1)*part%size + 1))
  end function

end module
