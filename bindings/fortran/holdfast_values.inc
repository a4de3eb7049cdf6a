! The calls that take a value, for one rank of value. holdfast.F90 includes this once for each.
! The puts of one and two dimensions are in holdfast_matrices.F90.

#ifdef PUT
  type(holdfast_result) function PUT(store, key, value) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in), target :: key
    ANY_VALUE, intent(in), target :: value
    type(raw_bytes) :: bytes
    CHECK(value, outcome)
    if (.not. outcome%ok) return
    bytes = PACKED(value, filled)
    call adopt(raw_run(store%raw, raw_call(op_put, trimmed(key), bytes)), outcome)
    DROP(value, bytes)
  end function

  type(holdfast_result) function PUT_IF(store, key, value, version) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in), target :: key
    ANY_VALUE, intent(in), target :: value
    integer(c_int64_t), intent(in) :: version
    type(raw_bytes) :: bytes
    CHECK(value, outcome)
    if (.not. outcome%ok) return
    bytes = PACKED(value, filled)
    call adopt(raw_run(store%raw, raw_call(op_put_if, trimmed(key), bytes, version=version)), &
               outcome)
    DROP(value, bytes)
  end function
#endif

  ! Sets the first outcome%size bytes of `buffer`, and leaves the rest.
  type(holdfast_result) function GET_INTO(store, key, buffer) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in), target :: key
    ANY_VALUE, intent(inout), target :: buffer
    type(raw_bytes) :: bytes
    CHECK(buffer, outcome)
    if (.not. outcome%ok) return
    bytes = PACKED(buffer, unfilled)
    call adopt(raw_run(store%raw, raw_call(op_get_into, trimmed(key), buffer=bytes)), outcome)
    UNPACK(buffer, bytes, merge(outcome%size, 0_c_size_t, outcome%ok))
  end function

  ! The same for the bytes after the value's first `offset`.
  type(holdfast_result) function RANGE_INTO(store, key, offset, buffer) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in), target :: key
    class(*), intent(in) :: offset
    ANY_VALUE, intent(inout), target :: buffer
    type(raw_call) :: one
    CHECK(buffer, outcome)
    if (.not. outcome%ok) return
    one = raw_call(op_get_range_into, trimmed(key), amount=whole(offset))
    one%buffer = PACKED(buffer, unfilled)
    call adopt(raw_run(store%raw, one), outcome)
    UNPACK(buffer, one%buffer, merge(outcome%size, 0_c_size_t, outcome%ok))
  end function

#undef RANGE_INTO
#undef ANY_VALUE
#undef PUT
#undef PUT_IF
#undef GET_INTO
