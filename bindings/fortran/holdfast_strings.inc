! The puts of holdfast_strings(array), for one SHAPE of array. holdfast.F90 includes this for each.

  type(holdfast_result) function SHAPED(put_strings)(store, key, value) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in), target :: key
    type(holdfast_string), intent(in) :: value SHAPE
    type(holdfast_string), target :: text
    type(raw_bytes) :: bytes(1)
    call join(value, size(value), text, bytes)
    call adopt(raw_run(store%raw, raw_call(op_put, trimmed(key), bytes(1))), outcome)
  end function

  type(holdfast_result) function SHAPED(put_strings_if)(store, key, value, version) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in), target :: key
    type(holdfast_string), intent(in) :: value SHAPE
    integer(c_int64_t), intent(in) :: version
    type(holdfast_string), target :: text
    type(raw_bytes) :: bytes(1)
    call join(value, size(value), text, bytes)
    call adopt(raw_run(store%raw, raw_call(op_put_if, trimmed(key), bytes(1), version=version)), &
               outcome)
  end function

  function SHAPED(put_many_strings)(store, keys, values) result(outcomes)
    class(holdfast_store), intent(in) :: store
    type(holdfast_string), intent(in), target :: keys(:)
    type(holdfast_string), intent(in) :: values SHAPE
    type(holdfast_result), allocatable :: outcomes(:)
    type(holdfast_string), target :: text
    call run_all(store, puts_of_strings(keys, values, size(values), text), outcomes)
  end function

  function SHAPED(start_put_many_strings)(store, keys, values, task) result(outcome)
    class(holdfast_store), intent(in) :: store
    type(holdfast_string), intent(in), target :: keys(:)
    type(holdfast_string), intent(in) :: values SHAPE
    type(holdfast_task), intent(out) :: task
    type(holdfast_result) :: outcome
    type(holdfast_string), target :: text
    call start_all(store, puts_of_strings(keys, values, size(values), text), task, outcome)
  end function

#undef SHAPE
#undef SHAPED
