! Checkpoints. Programs get these through the module `holdfast`.
module holdfast_checkpointing
  use holdfast_raw
  use holdfast_raw_ensemble
  use holdfast_numbers
  use holdfast_handles
  use holdfast_ensemble, only: find_section
  use holdfast_field_sets
  implicit none
  private
  public :: raw_checkpoints_open, holdfast_checkpoints_resume, holdfast_checkpoints_put, &
            holdfast_checkpoints_latest, holdfast_checkpoints_get, holdfast_checkpoints_free, &
            holdfast_checkpoints_resume_alone, holdfast_checkpoints_resume_all, &
            holdfast_checkpoints_resume_member, holdfast_checkpoints_resume_group, &
            holdfast_checkpoints_ranks, holdfast_checkpoints_steps
  public :: holdfast_checkpoints_put_fields, holdfast_checkpoints_put_file, &
            holdfast_checkpoints_start_put, holdfast_checkpoints_start_put_fields, &
            holdfast_checkpoints_wait, holdfast_checkpoints_parts_of, &
            holdfast_checkpoints_get_field, holdfast_checkpoints_get_bytes, &
            holdfast_checkpoints_get_file, holdfast_checkpoints_field_names, &
            holdfast_checkpoints_get_fields

  type, bind(c) :: raw_group
    integer(c_int) :: rank, size
    type(c_funptr) :: all_gather
    type(c_ptr) :: context
  end type

  type, public :: holdfast_checkpoints
    type(c_ptr) :: raw = c_null_ptr
  contains
    procedure :: latest => holdfast_checkpoints_latest, &
      resume => holdfast_checkpoints_resume, &
      free => holdfast_checkpoints_free, resume_alone => holdfast_checkpoints_resume_alone, &
      resume_all => holdfast_checkpoints_resume_all, &
      resume_member => holdfast_checkpoints_resume_member, &
      resume_group => holdfast_checkpoints_resume_group
    procedure :: put_fields => holdfast_checkpoints_put_fields
    procedure :: start_put_fields => holdfast_checkpoints_start_put_fields
    procedure :: put_file => holdfast_checkpoints_put_file
    procedure :: wait => holdfast_checkpoints_wait
    procedure :: parts_of => holdfast_checkpoints_parts_of
    procedure :: get_fields => holdfast_checkpoints_get_fields
    procedure :: get_bytes => holdfast_checkpoints_get_bytes
    procedure :: get_file => holdfast_checkpoints_get_file
    procedure :: field_names => holdfast_checkpoints_field_names
    procedure, private :: ranks32, ranks64
    generic :: ranks => ranks32, ranks64
    procedure, private :: steps32, steps64
    generic :: steps => steps32, steps64
#define SECTION CHECKPOINT_METHODS
#include "holdfast_kinds.inc"
  end type

#define SECTION CHECKPOINT_INTERFACES
#include "holdfast_kinds.inc"

  interface holdfast_checkpoints_ranks
    module procedure ranks32, ranks64
  end interface
  interface holdfast_checkpoints_steps
    module procedure steps32, steps64
  end interface

  interface
    type(raw_result) function raw_checkpoints_open(store, name, length, parts, keep, saved) &
        bind(c, name="holdfast_checkpoints_open")
      import
      type(c_ptr), value :: store
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), value :: length
      integer(c_int64_t), value :: parts
      integer(c_int64_t), value :: keep
      type(c_ptr), intent(out) :: saved
    end function

    type(raw_result) function raw_checkpoints_put(saved, step, part, array) &
        bind(c, name="holdfast_checkpoints_put")
      import
      type(c_ptr), value :: saved
      integer(c_int64_t), value :: step
      integer(c_int64_t), value :: part
      type(raw_array), intent(in) :: array
    end function

    type(raw_result) function raw_checkpoints_resume(saved, life, at_most) &
        bind(c, name="holdfast_checkpoints_resume_at_most")
      import
      type(c_ptr), value :: saved
      integer(c_int64_t), value :: life
      integer(c_int64_t), value :: at_most
    end function

    type(raw_result) function raw_checkpoints_resume_alone(saved, at_most) &
        bind(c, name="holdfast_checkpoints_resume_alone_at_most")
      import
      type(c_ptr), value :: saved
      integer(c_int64_t), value :: at_most
    end function

    type(raw_result) function raw_checkpoints_resume_member(saved, at_most) &
        bind(c, name="holdfast_checkpoints_resume_member_at_most")
      import
      type(c_ptr), value :: saved
      integer(c_int64_t), value :: at_most
    end function

    type(raw_result) function raw_checkpoints_resume_all(saved, timeout, at_most) &
        bind(c, name="holdfast_checkpoints_resume_all_at_most")
      import
      type(c_ptr), value :: saved
      real(c_double), value :: timeout
      integer(c_int64_t), value :: at_most
    end function

    type(raw_result) function raw_checkpoints_resume_group(saved, group, at_most) &
        bind(c, name="holdfast_checkpoints_resume_group_at_most")
      import
      type(c_ptr), value :: saved
      type(raw_group), intent(in) :: group
      integer(c_int64_t), value :: at_most
    end function

    type(raw_result) function raw_checkpoints_steps(saved, steps, capacity) &
        bind(c, name="holdfast_checkpoints_steps")
      import
      type(c_ptr), value :: saved
      integer(c_int64_t), intent(out) :: steps(*)
      integer(c_size_t), value :: capacity
    end function

    type(raw_result) function raw_checkpoints_ranks(saved, ranks, capacity) &
        bind(c, name="holdfast_checkpoints_ranks")
      import
      type(c_ptr), value :: saved
      integer(c_int), intent(out) :: ranks(*)
      integer(c_size_t), value :: capacity
    end function

    type(raw_result) function raw_checkpoints_latest(saved) &
        bind(c, name="holdfast_checkpoints_latest")
      import
      type(c_ptr), value :: saved
    end function

    type(raw_result) function raw_checkpoints_get(saved, step, part, slices, count, array) &
        bind(c, name="holdfast_checkpoints_get")
      import
      type(c_ptr), value :: saved
      integer(c_int64_t), value :: step
      integer(c_int64_t), value :: part
      type(raw_slice), intent(in) :: slices(*)
      integer(c_size_t), value :: count
      type(raw_array), intent(inout) :: array
    end function

    type(raw_result) function raw_checkpoints_start_put(saved, step, part, array) &
        bind(c, name="holdfast_checkpoints_start_put")
      import
      type(c_ptr), value :: saved
      integer(c_int64_t), value :: step, part
      type(raw_array), intent(in) :: array
    end function

    type(raw_result) function raw_checkpoints_put_fields(saved, step, part, fields) &
        bind(c, name="holdfast_checkpoints_put_fields")
      import
      type(c_ptr), value :: saved, fields
      integer(c_int64_t), value :: step, part
    end function

    type(raw_result) function raw_checkpoints_start_put_fields(saved, step, part, fields) &
        bind(c, name="holdfast_checkpoints_start_put_fields")
      import
      type(c_ptr), value :: saved, fields
      integer(c_int64_t), value :: step, part
    end function

    type(raw_result) function raw_checkpoints_put_file(saved, step, part, path) &
        bind(c, name="holdfast_checkpoints_put_file")
      import
      type(c_ptr), value :: saved
      integer(c_int64_t), value :: step, part
      character(kind=c_char), intent(in) :: path(*)
    end function

    type(raw_result) function raw_checkpoints_wait(saved, timeout) &
        bind(c, name="holdfast_checkpoints_wait")
      import
      type(c_ptr), value :: saved
      real(c_double), value :: timeout
    end function

    type(raw_result) function raw_checkpoints_parts_of(saved, step) &
        bind(c, name="holdfast_checkpoints_parts_of")
      import
      type(c_ptr), value :: saved
      integer(c_int64_t), value :: step
    end function

    type(raw_result) function &
        raw_checkpoints_get_field(saved, step, part, name, length, slices, count, into) &
        bind(c, name="holdfast_checkpoints_get_field")
      import
      type(c_ptr), value :: saved
      integer(c_int64_t), value :: step, part
      type(c_ptr), value :: name
      integer(c_size_t), value :: length, count
      type(raw_slice), intent(in) :: slices(*)
      type(raw_array), intent(inout) :: into
    end function

    type(raw_result) function raw_checkpoints_get_fields(saved, step, part, fields) &
        bind(c, name="holdfast_checkpoints_get_fields")
      import
      type(c_ptr), value :: saved, fields
      integer(c_int64_t), value :: step, part
    end function

    type(raw_result) function raw_checkpoints_get_bytes(saved, step, part, name, length) &
        bind(c, name="holdfast_checkpoints_get_bytes")
      import
      type(c_ptr), value :: saved
      integer(c_int64_t), value :: step, part
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), value :: length
    end function

    type(raw_result) function raw_checkpoints_get_file(saved, step, part, path, name, length) &
        bind(c, name="holdfast_checkpoints_get_file")
      import
      type(c_ptr), value :: saved
      integer(c_int64_t), value :: step, part
      character(kind=c_char), intent(in) :: path(*), name(*)
      integer(c_size_t), value :: length
    end function

    type(raw_result) function raw_checkpoints_field_names(saved, step, part) &
        bind(c, name="holdfast_checkpoints_field_names")
      import
      type(c_ptr), value :: saved
      integer(c_int64_t), value :: step, part
    end function

    subroutine raw_checkpoints_free(saved) bind(c, name="holdfast_checkpoints_free")
      import
      type(c_ptr), value :: saved
    end subroutine
  end interface

contains

#define SECTION CHECKPOINT_PROCEDURES
#include "holdfast_kinds.inc"

  ! A step may be negative, so the library would not refuse no_number.
  subroutine check_step(step, outcome)
    class(*), intent(in) :: step
    type(holdfast_result), intent(out) :: outcome
    if (whole(step) /= no_number) return
    outcome = holdfast_result(HOLDFAST_INVALID_ARGUMENT, .false., "a step must be an integer")
  end subroutine

  type(holdfast_result) function put_part(saved, step, part, values, declared, in_background) &
      result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: step, part
    type(*), intent(in), target :: values(..)
    type(declared_type), intent(in) :: declared
    logical, intent(in) :: in_background
    type(raw_array) :: array
    type(raw_bytes) :: packed
    call check_step(step, outcome)
    if (.not. outcome%ok) return
    packed = pack_bytes(values, filled, declared)
    call describe(values, declared%kind, packed, array)
    if (in_background) then
      call adopt(raw_checkpoints_start_put(saved%raw, whole(step), whole(part), array), outcome)
    else
      call adopt(raw_checkpoints_put(saved%raw, whole(step), whole(part), array), outcome)
    end if
    call drop_bytes(values, packed)
  end function

  function holdfast_checkpoints_put_fields(saved, step, part, fields) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: step, part
    type(holdfast_fields), intent(inout) :: fields
    type(holdfast_result) :: outcome
    call check_step(step, outcome)
    if (.not. outcome%ok) return
    call open_fields(fields)
    call adopt(raw_checkpoints_put_fields(saved%raw, whole(step), whole(part), &
               fields%raw), outcome)
    if (outcome%ok) call fields%free()
  end function

  function holdfast_checkpoints_start_put_fields(saved, step, part, fields) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: step, part
    type(holdfast_fields), intent(inout) :: fields
    type(holdfast_result) :: outcome
    call check_step(step, outcome)
    if (.not. outcome%ok) return
    call open_fields(fields)
    call adopt(raw_checkpoints_start_put_fields(saved%raw, whole(step), whole(part), &
               fields%raw), outcome)
    if (outcome%ok) call fields%free()
  end function

  function holdfast_checkpoints_put_file(saved, step, part, path) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: step, part
    character(*), intent(in) :: path
    type(holdfast_result) :: outcome
    call check_step(step, outcome)
    if (.not. outcome%ok) return
    call adopt(raw_checkpoints_put_file(saved%raw, whole(step), whole(part), &
               trim(path)//c_null_char), outcome)
  end function

  type(holdfast_result) function holdfast_checkpoints_wait(saved, timeout) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in), optional :: timeout
    call adopt(raw_checkpoints_wait(saved%raw, seconds(timeout)), outcome)
  end function

  ! The step above which a resume discards all.
  integer(c_int64_t) function step_limit(at_most, outcome)
    class(*), intent(in), optional :: at_most
    type(holdfast_result), intent(out) :: outcome
    step_limit = huge(step_limit)
    if (.not. present(at_most)) return
    step_limit = whole(at_most)
    if (step_limit /= no_number) return
    outcome = holdfast_result(HOLDFAST_INVALID_ARGUMENT, .false., "at_most must be an integer")
  end function

  ! For each resume, and for latest, the step is outcome%number; HOLDFAST_NOT_FOUND if none is whole.
  type(holdfast_result) function holdfast_checkpoints_resume(saved, life, at_most) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: life
    class(*), intent(in), optional :: at_most
    integer(c_int64_t) :: limit
    limit = step_limit(at_most, outcome)
    if (outcome%ok) call adopt(raw_checkpoints_resume(saved%raw, whole(life), limit), outcome)
  end function

  type(holdfast_result) function holdfast_checkpoints_resume_alone(saved, at_most) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in), optional :: at_most
    integer(c_int64_t) :: limit
    limit = step_limit(at_most, outcome)
    if (outcome%ok) call adopt(raw_checkpoints_resume_alone(saved%raw, limit), outcome)
  end function

  type(holdfast_result) function holdfast_checkpoints_resume_member(saved, at_most) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in), optional :: at_most
    integer(c_int64_t) :: limit
    limit = step_limit(at_most, outcome)
    if (outcome%ok) call adopt(raw_checkpoints_resume_member(saved%raw, limit), outcome)
  end function

  type(holdfast_result) function holdfast_checkpoints_resume_all(saved, timeout, at_most) &
      result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in), optional :: timeout, at_most
    integer(c_int64_t) :: limit
    limit = step_limit(at_most, outcome)
    if (.not. outcome%ok) return
    call adopt(raw_checkpoints_resume_all(saved%raw, seconds(timeout), limit), outcome)
  end function

  ! The module holdfast_mpi has this for MPI.
  type(holdfast_result) function holdfast_checkpoints_resume_group(saved, rank, ranks, all_gather, &
                                                                   context, at_most) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    integer(c_int), intent(in) :: rank, ranks
    type(c_funptr), value :: all_gather
    type(c_ptr), value :: context
    class(*), intent(in), optional :: at_most
    integer(c_int64_t) :: limit
    limit = step_limit(at_most, outcome)
    if (.not. outcome%ok) return
    call adopt(raw_checkpoints_resume_group(saved%raw, raw_group(rank, ranks, all_gather, context), &
                                            limit), outcome)
  end function

  ! The whole steps, in rising order.
  type(holdfast_result) function steps64(saved, steps) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    integer(c_int64_t), allocatable, intent(out) :: steps(:)
    type(raw_result) :: listed
    integer(c_size_t) :: capacity
    capacity = 64
    do
      allocate (steps(capacity))
      listed = raw_checkpoints_steps(saved%raw, steps, capacity)
      if (listed%value%size <= capacity) exit
      capacity = listed%value%size
      deallocate (steps)
    end do
    steps = steps(:listed%value%size)
    call adopt(listed, outcome)
  end function

  type(holdfast_result) function steps32(saved, steps) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    integer(c_int), allocatable, intent(out) :: steps(:)
    integer(c_int64_t), allocatable :: wide(:)
    outcome = steps64(saved, wide)
    if (all(wide <= huge(0_c_int) .and. wide >= -huge(0_c_int))) then
      steps = int(wide, c_int)
    else
      allocate (steps(0))
      outcome = holdfast_result(HOLDFAST_INVALID_ARGUMENT, .false., &
                                "a step does not fit 32 bits; give an array of integer(int64)")
    end if
  end function

  ! Those that met in resume_all.
  type(holdfast_result) function ranks32(saved, ranks) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    integer(c_int), allocatable, intent(out) :: ranks(:)
    integer(c_int) :: none(1)
    type(raw_result) :: counted
    counted = raw_checkpoints_ranks(saved%raw, none, 0_c_size_t)
    allocate (ranks(counted%value%size))
    call adopt(raw_checkpoints_ranks(saved%raw, ranks, counted%value%size), outcome)
  end function

  type(holdfast_result) function ranks64(saved, ranks) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    integer(c_int64_t), allocatable, intent(out) :: ranks(:)
    integer(c_int), allocatable :: narrow(:)
    outcome = ranks32(saved, narrow)
    ranks = narrow
  end function

  type(holdfast_result) function holdfast_checkpoints_latest(saved) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    call adopt(raw_checkpoints_latest(saved%raw), outcome)
  end function

  type(holdfast_result) function get_part(saved, step, part, values, declared, start, field) &
      result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: step, part
    type(*), intent(inout), target :: values(..)
    type(declared_type), intent(in) :: declared
    type(*), intent(in), target, optional :: start(..)
    type(raw_bytes), intent(in), optional :: field  ! Its name.
    type(raw_array) :: array
    type(raw_slice), allocatable :: slices(:)
    type(raw_bytes) :: packed
    call check_step(step, outcome)
    if (.not. outcome%ok) return
    packed = pack_bytes(values, unfilled, declared)
    call describe(values, declared%kind, packed, array)
    call find_section(array, start, slices)
    if (present(field)) then
      call adopt(raw_checkpoints_get_field(saved%raw, whole(step), whole(part), field%data, &
                                           field%size, slices, size(slices, kind=c_size_t), array), &
                 outcome)
    else
      call adopt(raw_checkpoints_get(saved%raw, whole(step), whole(part), slices, &
                                     size(slices, kind=c_size_t), array), outcome)
    end if
    call unpack_bytes(values, packed, merge(packed%size, 0_c_size_t, outcome%ok))
  end function

  ! Read them with fields%get, and then call fields%free.
  function holdfast_checkpoints_get_fields(saved, step, part, fields) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: step, part
    type(holdfast_fields), intent(inout) :: fields
    type(holdfast_result) :: outcome
    call check_step(step, outcome)
    if (.not. outcome%ok) return
    call open_fields(fields)
    call adopt(raw_checkpoints_get_fields(saved%raw, whole(step), whole(part), fields%raw), outcome)
  end function

  ! The bytes are outcome%value.
  function holdfast_checkpoints_get_bytes(saved, step, part, name) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: step, part
    character(*), intent(in) :: name
    type(holdfast_result) :: outcome
    call check_step(step, outcome)
    if (.not. outcome%ok) return
    call adopt(raw_checkpoints_get_bytes(saved%raw, whole(step), whole(part), &
               name, len_trim(name, c_size_t)), outcome)
  end function

  function holdfast_checkpoints_get_file(saved, step, part, path, name) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: step, part
    character(*), intent(in) :: path
    character(*), intent(in), optional :: name
    character(:), allocatable :: field
    type(holdfast_result) :: outcome
    call check_step(step, outcome)
    if (.not. outcome%ok) return
    field = ""
    if (present(name)) field = name
    call adopt(raw_checkpoints_get_file(saved%raw, whole(step), whole(part), &
               trim(path)//c_null_char, field, len_trim(field, c_size_t)), outcome)
  end function

  ! In outcome%value, each name is followed by c_null_char.
  function holdfast_checkpoints_field_names(saved, step, part) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: step, part
    type(holdfast_result) :: outcome
    call check_step(step, outcome)
    if (.not. outcome%ok) return
    call adopt(raw_checkpoints_field_names(saved%raw, whole(step), whole(part)), outcome)
  end function

  ! The count is outcome%number.
  function holdfast_checkpoints_parts_of(saved, step) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: step
    type(holdfast_result) :: outcome
    call check_step(step, outcome)
    if (.not. outcome%ok) return
    call adopt(raw_checkpoints_parts_of(saved%raw, whole(step)), outcome)
  end function

  subroutine holdfast_checkpoints_free(saved)
    class(holdfast_checkpoints), intent(inout) :: saved
    call raw_checkpoints_free(saved%raw)
    saved%raw = c_null_ptr
  end subroutine

end module
