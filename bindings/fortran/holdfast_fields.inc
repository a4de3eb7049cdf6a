! The named fields of a checkpoint's part. Programs get these through the module `holdfast`.
module holdfast_field_sets
  use holdfast_raw
  use holdfast_raw_ensemble
  use holdfast_handles
  use holdfast_ensemble, only: find_section
  implicit none
  private
  public :: holdfast_fields_add, holdfast_fields_add_bytes, holdfast_fields_add_file, &
            holdfast_fields_free, open_fields, holdfast_fields_get, holdfast_fields_get_bytes, &
            holdfast_fields_names

  ! Each add copies its data. The put reports an add that has failed, and frees the set if it is ok.
  type, public :: holdfast_fields
    type(c_ptr) :: raw = c_null_ptr
    logical :: is_open = .false.
  contains
    procedure :: add_bytes => holdfast_fields_add_bytes, add_file => holdfast_fields_add_file, &
      free => holdfast_fields_free, get_bytes => holdfast_fields_get_bytes, &
      names => holdfast_fields_names
#define SECTION FIELD_METHODS
#include "holdfast_kinds.inc"
  end type

#define SECTION FIELD_INTERFACES
#include "holdfast_kinds.inc"

  interface
    type(raw_result) function raw_fields_create(made) &
        bind(c, name="holdfast_fields_create")
      import
      type(c_ptr), intent(out) :: made
    end function

    type(raw_result) function raw_fields_add(fields, name, length, array) &
        bind(c, name="holdfast_fields_add")
      import
      type(c_ptr), value :: fields
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), value :: length
      type(raw_array), intent(in) :: array
    end function

    type(raw_result) function raw_fields_add_bytes(fields, name, length, bytes, count) &
        bind(c, name="holdfast_fields_add_bytes")
      import
      type(c_ptr), value :: fields
      character(kind=c_char), intent(in) :: name(*), bytes(*)
      integer(c_size_t), value :: length, count
    end function

    type(raw_result) function raw_fields_add_file(fields, name, length, path) &
        bind(c, name="holdfast_fields_add_file")
      import
      type(c_ptr), value :: fields
      character(kind=c_char), intent(in) :: name(*), path(*)
      integer(c_size_t), value :: length
    end function

    type(raw_result) function raw_fields_get(fields, name, length, slices, count, into) &
        bind(c, name="holdfast_fields_get")
      import
      type(c_ptr), value :: fields
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), value :: length, count
      type(raw_slice), intent(in) :: slices(*)
      type(raw_array), intent(inout) :: into
    end function

    type(raw_result) function raw_fields_get_bytes(fields, name, length) &
        bind(c, name="holdfast_fields_get_bytes")
      import
      type(c_ptr), value :: fields
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), value :: length
    end function

    type(raw_result) function raw_fields_names(fields) bind(c, name="holdfast_fields_names")
      import
      type(c_ptr), value :: fields
    end function

    subroutine raw_fields_free(fields) bind(c, name="holdfast_fields_free")
      import
      type(c_ptr), value :: fields
    end subroutine
  end interface

contains

#define SECTION FIELD_PROCEDURES
#include "holdfast_kinds.inc"

  ! It tries once, so that a set which has missed a field stays null, and is refused.
  subroutine open_fields(fields)
    class(holdfast_fields), intent(inout) :: fields
    type(raw_result) :: told_by_put
    if (.not. fields%is_open) told_by_put = raw_fields_create(fields%raw)
    fields%is_open = .true.
  end subroutine

  subroutine add_field(fields, name, values, declared)
    class(holdfast_fields), intent(inout) :: fields
    character(*), intent(in) :: name
    type(*), intent(in), target :: values(..)
    type(declared_type), intent(in) :: declared
    type(raw_array) :: array
    type(raw_bytes) :: packed
    type(raw_result) :: told_by_put
    call open_fields(fields)
    packed = pack_bytes(values, filled, declared)
    call describe(values, declared%kind, packed, array)
    told_by_put = raw_fields_add(fields%raw, name, len_trim(name, c_size_t), array)
    call drop_bytes(values, packed)
  end subroutine

  ! All of the string, with its trailing blanks.
  subroutine holdfast_fields_add_bytes(fields, name, bytes)
    class(holdfast_fields), intent(inout) :: fields
    character(*), intent(in) :: name, bytes
    type(raw_result) :: told_by_put
    call open_fields(fields)
    told_by_put = raw_fields_add_bytes(fields%raw, name, len_trim(name, c_size_t), bytes, &
                                       len(bytes, c_size_t))
  end subroutine

  subroutine holdfast_fields_add_file(fields, name, path)
    class(holdfast_fields), intent(inout) :: fields
    character(*), intent(in) :: name, path
    type(raw_result) :: told_by_put
    call open_fields(fields)
    told_by_put = raw_fields_add_file(fields%raw, name, len_trim(name, c_size_t), &
                                      trim(path)//c_null_char)
  end subroutine

  type(holdfast_result) function copy_field(fields, name, values, declared, start) result(outcome)
    class(holdfast_fields), intent(in) :: fields
    character(*), intent(in) :: name
    type(*), intent(inout), target :: values(..)
    type(declared_type), intent(in) :: declared
    type(*), intent(in), target, optional :: start(..)
    type(raw_array) :: array
    type(raw_slice), allocatable :: slices(:)
    type(raw_bytes) :: packed
    packed = pack_bytes(values, unfilled, declared)
    call describe(values, declared%kind, packed, array)
    call find_section(array, start, slices)
    call adopt(raw_fields_get(fields%raw, name, len_trim(name, c_size_t), slices, &
                              size(slices, kind=c_size_t), array), outcome)
    call unpack_bytes(values, packed, merge(packed%size, 0_c_size_t, outcome%ok))
  end function

  ! The bytes are outcome%value.
  type(holdfast_result) function holdfast_fields_get_bytes(fields, name) result(outcome)
    class(holdfast_fields), intent(in) :: fields
    character(*), intent(in) :: name
    call adopt(raw_fields_get_bytes(fields%raw, name, len_trim(name, c_size_t)), outcome)
  end function

  ! In outcome%value, each name is followed by c_null_char.
  type(holdfast_result) function holdfast_fields_names(fields) result(outcome)
    class(holdfast_fields), intent(in) :: fields
    call adopt(raw_fields_names(fields%raw), outcome)
  end function

  subroutine holdfast_fields_free(fields)
    class(holdfast_fields), intent(inout) :: fields
    call raw_fields_free(fields%raw)
    fields%raw = c_null_ptr
    fields%is_open = .false.
  end subroutine

end module
