! The C API of holdfast/ensemble.h, as Fortran sees it. Programs use the module `holdfast`.
module holdfast_raw_ensemble
  use holdfast_raw
  implicit none

  type, bind(c) :: raw_array
    type(c_ptr) :: data
    character(kind=c_char) :: element(16)
    integer(c_int) :: order, dimensions
    integer(c_int64_t) :: shape(32)
  end type

  type, bind(c) :: raw_slice
    integer(c_int) :: kind = 0
    integer(c_int64_t) :: start = 0, stop = 0, step = 1
  end type

  type, bind(c) :: raw_claim
    integer(c_int64_t) :: index = 0, id = 0
  end type

  interface
    subroutine describe(object, kind, packed, array) bind(c, name="holdfast_fortran_array")
      import
      type(*), intent(in), target :: object(..)
      integer(c_int), value :: kind
      type(raw_bytes), intent(in) :: packed
      type(raw_array), intent(out) :: array
    end subroutine

    integer(c_int64_t) function index_in(list, place) bind(c, name="holdfast_fortran_index")
      import
      type(raw_array), intent(in) :: list
      integer(c_size_t), value :: place
    end function

    type(raw_result) function raw_put_array(store, key, length, array) &
        bind(c, name="holdfast_put_array")
      import
      type(c_ptr), value :: store
      character(kind=c_char), intent(in) :: key(*)
      integer(c_size_t), value :: length
      type(raw_array), intent(in) :: array
    end function

    type(raw_result) function raw_get_array(store, key, length, slices, count, array) &
        bind(c, name="holdfast_get_array")
      import
      type(c_ptr), value :: store
      character(kind=c_char), intent(in) :: key(*)
      integer(c_size_t), value :: length
      type(raw_slice), intent(in) :: slices(*)
      integer(c_size_t), value :: count
      type(raw_array), intent(inout) :: array
    end function

    type(raw_result) function raw_describe_array(store, key, length, array) &
        bind(c, name="holdfast_describe_array")
      import
      type(c_ptr), value :: store
      character(kind=c_char), intent(in) :: key(*)
      integer(c_size_t), value :: length
      type(raw_array), intent(inout) :: array
    end function

    type(raw_result) function raw_stat(store, key, length, array) bind(c, name="holdfast_stat")
      import
      type(c_ptr), value :: store
      character(kind=c_char), intent(in) :: key(*)
      integer(c_size_t), value :: length
      type(raw_array), intent(out) :: array
    end function

    type(raw_result) function raw_erase_array(store, key, length) &
        bind(c, name="holdfast_erase_array")
      import
      type(c_ptr), value :: store
      character(kind=c_char), intent(in) :: key(*)
      integer(c_size_t), value :: length
    end function

    type(raw_result) function raw_barrier(store, name, length, timeout, ranks, capacity) &
        bind(c, name="holdfast_barrier")
      import
      type(c_ptr), value :: store
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), value :: length
      real(c_double), value :: timeout
      integer(c_int), intent(out) :: ranks(*)
      integer(c_size_t), value :: capacity
    end function

    type(raw_result) function raw_ledger_open(store, name, length, count, lease, ledger) &
        bind(c, name="holdfast_ledger_open")
      import
      type(c_ptr), value :: store
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), value :: length
      integer(c_int64_t), value :: count
      real(c_double), value :: lease
      type(c_ptr), intent(out) :: ledger
    end function

    type(raw_result) function raw_ledger_open_growing(store, name, length, count, lease, ledger) &
        bind(c, name="holdfast_ledger_open_growing")
      import
      type(c_ptr), value :: store
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), value :: length
      integer(c_int64_t), value :: count
      real(c_double), value :: lease
      type(c_ptr), intent(out) :: ledger
    end function

    type(raw_result) function raw_ledger_add(ledger, text, length) &
        bind(c, name="holdfast_ledger_add")
      import
      type(c_ptr), value :: ledger
      character(kind=c_char), intent(in) :: text(*)
      integer(c_size_t), value :: length
    end function

    type(raw_result) function raw_ledger_seal(ledger) bind(c, name="holdfast_ledger_seal")
      import
      type(c_ptr), value :: ledger
    end function

    type(raw_result) function raw_ledger_payload(ledger, index) &
        bind(c, name="holdfast_ledger_payload")
      import
      type(c_ptr), value :: ledger
      integer(c_int64_t), value :: index
    end function

    type(raw_result) function raw_ledger_claim(ledger, claim) bind(c, name="holdfast_ledger_claim")
      import
      type(c_ptr), value :: ledger
      type(raw_claim), intent(inout) :: claim
    end function

    type(raw_result) function raw_ledger_renew(ledger, claim) bind(c, name="holdfast_ledger_renew")
      import
      type(c_ptr), value :: ledger
      type(raw_claim), intent(in) :: claim
    end function

    type(raw_result) function raw_ledger_finish(ledger, claim, text, length, more, count) &
        bind(c, name="holdfast_ledger_finish_with")
      import
      type(c_ptr), value :: ledger
      type(raw_claim), intent(inout) :: claim
      character(kind=c_char), intent(in) :: text(*)
      integer(c_size_t), value :: length, count
      type(raw_bytes), intent(in) :: more(*)
    end function

    type(raw_result) function raw_ledger_result(ledger, index) &
        bind(c, name="holdfast_ledger_result")
      import
      type(c_ptr), value :: ledger
      integer(c_int64_t), value :: index
    end function

    type(raw_result) function raw_ledger_progress(ledger) bind(c, name="holdfast_ledger_progress")
      import
      type(c_ptr), value :: ledger
    end function

    type(raw_result) function raw_ledger_set_max_crashes(ledger, count) &
        bind(c, name="holdfast_ledger_set_max_crashes")
      import
      type(c_ptr), value :: ledger
      integer(c_int64_t), value :: count
    end function

    type(raw_result) function raw_ledger_failed(ledger, indices, capacity) &
        bind(c, name="holdfast_ledger_failed")
      import
      type(c_ptr), value :: ledger
      integer(c_int64_t), intent(out) :: indices(*)
      integer(c_size_t), value :: capacity
    end function

    type(raw_result) function raw_ledger_retry_failed(ledger) &
        bind(c, name="holdfast_ledger_retry_failed")
      import
      type(c_ptr), value :: ledger
    end function

    type(raw_result) function raw_ledger_retire(ledger) bind(c, name="holdfast_ledger_retire")
      import
      type(c_ptr), value :: ledger
    end function

    subroutine raw_ledger_free(ledger) bind(c, name="holdfast_ledger_free")
      import
      type(c_ptr), value :: ledger
    end subroutine
  end interface

end module
