! put and put_if of a matrix, for each intrinsic type. Only a matrix can be a transpose.
!
! The module `holdfast` declares these procedures with value(:, :), so that other ranks can still be
! of any type. They are defined here with value(..), which takes the same descriptor. With (:, :)
! gfortran would replace the caller's descriptor, and so hide that it names whole cells. This file
! must not use that module, or the compiler would object to the difference.
module holdfast_matrices
  use holdfast_raw
  use holdfast_handles
  implicit none

contains

  type(holdfast_result) function put_matrix(store, op, key, value, declared, version) &
      result(outcome)
    class(store_handle), intent(in) :: store
    integer(c_int), intent(in) :: op
    character(*), intent(in), target :: key
    type(*), intent(in), target :: value(..)
    type(declared_type), intent(in) :: declared
    integer(c_int64_t), intent(in) :: version
    type(raw_bytes) :: bytes
    bytes = pack_shaped(value, filled, declared)
    call adopt(raw_run(store%raw, raw_call(op, trimmed(key), bytes, version=version)), outcome)
    call drop_bytes(value, bytes)
  end function

end module

#define SECTION MATRIX_PROCEDURES
#include "holdfast_kinds.inc"
