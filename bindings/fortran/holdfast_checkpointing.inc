! Checkpoints. Programs get these through the module `holdfast`.
module holdfast_checkpointing
  use holdfast_raw
  use holdfast_raw_ensemble
  use holdfast_numbers
  use holdfast_handles
  use holdfast_ensemble, only: find_section
  implicit none
  private
  public :: raw_checkpoints_open, holdfast_checkpoints_resume, holdfast_checkpoints_put, &
            holdfast_checkpoints_latest, holdfast_checkpoints_get, holdfast_checkpoints_free

  type, public :: holdfast_checkpoints
    type(c_ptr) :: raw = c_null_ptr
  contains
    procedure :: latest => holdfast_checkpoints_latest, &
      resume => holdfast_checkpoints_resume, &
      free => holdfast_checkpoints_free
#define SECTION CHECKPOINT_METHODS
#include "holdfast_kinds.inc"
  end type

#define SECTION CHECKPOINT_INTERFACES
#include "holdfast_kinds.inc"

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

    type(raw_result) function raw_checkpoints_resume(saved, life) &
        bind(c, name="holdfast_checkpoints_resume")
      import
      type(c_ptr), value :: saved
      integer(c_int64_t), value :: life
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

  type(holdfast_result) function put_part(saved, step, part, values, declared) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: step, part
    type(*), intent(in), target :: values(..)
    type(declared_type), intent(in) :: declared
    type(raw_array) :: array
    type(raw_bytes) :: packed
    call check_step(step, outcome)
    if (.not. outcome%ok) return
    packed = pack_bytes(values, filled, declared)
    call describe(values, declared%kind, packed, array)
    call adopt(raw_checkpoints_put(saved%raw, whole(step), whole(part), array), outcome)
    call drop_bytes(values, packed)
  end function

  ! For these two the step is outcome%number; HOLDFAST_NOT_FOUND if none is whole.
  type(holdfast_result) function holdfast_checkpoints_resume(saved, life) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: life
    call adopt(raw_checkpoints_resume(saved%raw, whole(life)), outcome)
  end function

  type(holdfast_result) function holdfast_checkpoints_latest(saved) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    call adopt(raw_checkpoints_latest(saved%raw), outcome)
  end function

  type(holdfast_result) function get_part(saved, step, part, values, declared, start) &
      result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: step, part
    type(*), intent(inout), target :: values(..)
    type(declared_type), intent(in) :: declared
    type(*), intent(in), target, optional :: start(..)
    type(raw_array) :: array
    type(raw_slice), allocatable :: slices(:)
    type(raw_bytes) :: packed
    call check_step(step, outcome)
    if (.not. outcome%ok) return
    packed = pack_bytes(values, unfilled, declared)
    call describe(values, declared%kind, packed, array)
    call find_section(array, start, slices)
    call adopt(raw_checkpoints_get(saved%raw, whole(step), whole(part), slices, &
                                   size(slices, kind=c_size_t), array), outcome)
    call unpack_bytes(values, packed, merge(packed%size, 0_c_size_t, outcome%ok))
  end function

  subroutine holdfast_checkpoints_free(saved)
    class(holdfast_checkpoints), intent(inout) :: saved
    call raw_checkpoints_free(saved%raw)
    saved%raw = c_null_ptr
  end subroutine

end module
