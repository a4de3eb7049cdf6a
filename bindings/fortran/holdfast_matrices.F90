! put and put_if of a vector or a matrix, for each intrinsic type. A matrix needs these as it may be
! a transpose, and both so that holdfast_strings can have procedures under the same generic names.
!
! The module `holdfast` declares these procedures with value(:) and value(:, :), so that other ranks
! can have one for all types. They are defined here with value(..), which takes the same descriptor.
! With (:, :) gfortran would replace the caller's descriptor, and so hide that it names whole cells.
! This file must not use that module, or the compiler would object to the difference.
module holdfast_matrices
  use holdfast_raw
  use holdfast_handles
  use holdfast_elements
  implicit none

contains

  type(holdfast_result) function put_typed(store, op, key, value, declared, version) &
      result(outcome)
    class(store_handle), intent(in) :: store
    integer(c_int), intent(in) :: op
    character(*), intent(in), target :: key
    type(*), intent(in), target :: value(..)
    type(declared_type), intent(in) :: declared
    integer(c_int64_t), intent(in) :: version
    type(raw_bytes) :: bytes
    call check_array(value, outcome, declared)
    if (.not. outcome%ok) return
    bytes = pack_shaped(value, filled, declared)
    call adopt(raw_run(store%raw, raw_call(op, trimmed(key), bytes, version=version)), outcome)
    call drop_bytes(value, bytes)
  end function

end module

#define SECTION MATRIX_PROCEDURES
#include "holdfast_kinds.inc"
