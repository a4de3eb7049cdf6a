! The calls that must know the declared type of an array, for one ELEMENT type. An argument of
! type(*) does not tell real(10) from real(16). And for transpose(cells%depth) gfortran passes whole
! cells, which shows only in that their size is not that of the declared type.
#define STORE_METHODS 1
#define STORE_INTERFACES 2
#define STORE_PROCEDURES 3
#define MATRIX_PROCEDURES 4
#define CHECKPOINT_METHODS 5
#define CHECKPOINT_INTERFACES 6
#define CHECKPOINT_PROCEDURES 7
#define FIELD_METHODS 8
#define FIELD_INTERFACES 9
#define FIELD_PROCEDURES 10
#define TYPE_GUARDS 11
#define DECLARED(values) declared_type(kind(values), storage_size(values, c_size_t)/8)

#if SECTION == TYPE_GUARDS
    type is (ELEMENT)

#elif SECTION == STORE_METHODS
    procedure, private :: TYPED(holdfast_vector_put), TYPED(holdfast_vector_put_if), &
      TYPED(holdfast_matrix_put), TYPED(holdfast_matrix_put_if), TYPED(get_many), &
      TYPED(put_many), TYPED(start_put_many), TYPED(put_array), TYPED(get_array)
    generic :: put => TYPED(holdfast_vector_put), TYPED(holdfast_matrix_put)
    generic :: put_if => TYPED(holdfast_vector_put_if), TYPED(holdfast_matrix_put_if)
    generic :: get_many => TYPED(get_many)
    generic :: put_many => TYPED(put_many)
    generic :: start_put_many => TYPED(start_put_many)
    generic :: put_array => TYPED(put_array)
    generic :: get_array => TYPED(get_array)

#elif SECTION == STORE_INTERFACES
  interface holdfast_put
    type(holdfast_result) function TYPED(holdfast_vector_put)(store, key, value)
      import
      class(holdfast_store), intent(in) :: store
      character(*), intent(in), target :: key
      ELEMENT, intent(in), target :: value(:)
    end function
    type(holdfast_result) function TYPED(holdfast_matrix_put)(store, key, value)
      import
      class(holdfast_store), intent(in) :: store
      character(*), intent(in), target :: key
      ELEMENT, intent(in), target :: value(:, :)
    end function
  end interface
  interface holdfast_put_if
    type(holdfast_result) function TYPED(holdfast_vector_put_if)(store, key, value, version)
      import
      class(holdfast_store), intent(in) :: store
      character(*), intent(in), target :: key
      ELEMENT, intent(in), target :: value(:)
      integer(c_int64_t), intent(in) :: version
    end function
    type(holdfast_result) function TYPED(holdfast_matrix_put_if)(store, key, value, version)
      import
      class(holdfast_store), intent(in) :: store
      character(*), intent(in), target :: key
      ELEMENT, intent(in), target :: value(:, :)
      integer(c_int64_t), intent(in) :: version
    end function
  end interface
  interface holdfast_get_many
    module procedure TYPED(get_many)
  end interface
  interface holdfast_put_many
    module procedure TYPED(put_many)
  end interface
  interface holdfast_start_put_many
    module procedure TYPED(start_put_many)
  end interface
  interface holdfast_put_array
    module procedure TYPED(put_array)
  end interface
  interface holdfast_get_array
    module procedure TYPED(get_array)
  end interface

#elif SECTION == STORE_PROCEDURES
  function TYPED(get_many)(store, keys, into) result(outcomes)
    class(holdfast_store), intent(in) :: store
    type(holdfast_string), intent(in), target :: keys(:)
    ELEMENT, intent(inout), target :: into(..)
    type(holdfast_result), allocatable :: outcomes(:)
    if (is_given(into)) then
      call get_many(store, keys, into, DECLARED(into), outcomes)
    else
      allocate (outcomes(size(keys)), source=holdfast_result(HOLDFAST_INVALID_ARGUMENT, .false., &
        "`into` is absent or not allocated; allocate it, or call get_many without it"))
    end if
  end function

  function TYPED(put_many)(store, keys, values) result(outcomes)
    class(holdfast_store), intent(in) :: store
    type(holdfast_string), intent(in), target :: keys(:)
    ELEMENT, intent(in), target :: values(..)
    type(holdfast_result), allocatable :: outcomes(:)
    call put_many(store, keys, values, DECLARED(values), outcomes)
  end function

  type(holdfast_result) function TYPED(start_put_many)(store, keys, values, task) result(outcome)
    class(holdfast_store), intent(in) :: store
    type(holdfast_string), intent(in), target :: keys(:)
    ELEMENT, intent(in), target :: values(..)
    type(holdfast_task), intent(out) :: task
    outcome = start_put_many(store, keys, values, DECLARED(values), task)
  end function

  type(holdfast_result) function TYPED(put_array)(store, key, values) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: key
    ELEMENT, intent(in), target :: values(..)
    outcome = put_array(store, key, values, DECLARED(values))
  end function

  type(holdfast_result) function TYPED(get_array)(store, key, values, start) result(outcome)
    class(holdfast_store), intent(in) :: store
    character(*), intent(in) :: key
    ELEMENT, intent(inout), target :: values(..)
    type(*), intent(in), target, optional :: start(..)
    outcome = get_array(store, key, values, DECLARED(values), start)
  end function

#elif SECTION == MATRIX_PROCEDURES
type(holdfast_result) function TYPED(holdfast_vector_put)(store, key, value) result(outcome)
  use holdfast_matrices
  class(store_handle), intent(in) :: store
  character(*), intent(in), target :: key
  ELEMENT, intent(in), target :: value(..)
  outcome = put_typed(store, op_put, key, value, DECLARED(value), 0_c_int64_t)
end function

type(holdfast_result) function TYPED(holdfast_matrix_put)(store, key, value) result(outcome)
  use holdfast_matrices
  class(store_handle), intent(in) :: store
  character(*), intent(in), target :: key
  ELEMENT, intent(in), target :: value(..)
  outcome = put_typed(store, op_put, key, value, DECLARED(value), 0_c_int64_t)
end function

type(holdfast_result) function TYPED(holdfast_vector_put_if)(store, key, value, version) &
    result(outcome)
  use holdfast_matrices
  class(store_handle), intent(in) :: store
  character(*), intent(in), target :: key
  ELEMENT, intent(in), target :: value(..)
  integer(c_int64_t), intent(in) :: version
  outcome = put_typed(store, op_put_if, key, value, DECLARED(value), version)
end function

type(holdfast_result) function TYPED(holdfast_matrix_put_if)(store, key, value, version) &
    result(outcome)
  use holdfast_matrices
  class(store_handle), intent(in) :: store
  character(*), intent(in), target :: key
  ELEMENT, intent(in), target :: value(..)
  integer(c_int64_t), intent(in) :: version
  outcome = put_typed(store, op_put_if, key, value, DECLARED(value), version)
end function

#elif SECTION == CHECKPOINT_METHODS
    procedure, private :: TYPED(put_part), TYPED(start_part), TYPED(get_part), TYPED(get_field)
    generic :: start_put => TYPED(start_part)
    generic :: get_field => TYPED(get_field)
    generic :: put => TYPED(put_part)
    generic :: get => TYPED(get_part)

#elif SECTION == CHECKPOINT_INTERFACES
  interface holdfast_checkpoints_put
    module procedure TYPED(put_part)
  end interface
  interface holdfast_checkpoints_start_put
    module procedure TYPED(start_part)
  end interface
  interface holdfast_checkpoints_get_field
    module procedure TYPED(get_field)
  end interface
  interface holdfast_checkpoints_get
    module procedure TYPED(get_part)
  end interface

#elif SECTION == CHECKPOINT_PROCEDURES
  type(holdfast_result) function TYPED(put_part)(saved, step, part, values) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: step, part
    ELEMENT, intent(in), target :: values(..)
    outcome = put_part(saved, step, part, values, DECLARED(values), .false.)
  end function

  type(holdfast_result) function TYPED(start_part)(saved, step, part, values) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: step, part
    ELEMENT, intent(in), target :: values(..)
    outcome = put_part(saved, step, part, values, DECLARED(values), .true.)
  end function

  type(holdfast_result) function TYPED(get_part)(saved, step, part, values, start) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: step, part
    ELEMENT, intent(inout), target :: values(..)
    type(*), intent(in), target, optional :: start(..)
    outcome = get_part(saved, step, part, values, DECLARED(values), start)
  end function

  function TYPED(get_field)(saved, step, part, name, values, start) result(outcome)
    class(holdfast_checkpoints), intent(in) :: saved
    class(*), intent(in) :: step, part
    character(*), intent(in), target :: name
    ELEMENT, intent(inout), target :: values(..)
    type(*), intent(in), target, optional :: start(..)
    type(holdfast_result) :: outcome
    outcome = get_part(saved, step, part, values, DECLARED(values), &
                       start, trimmed(name))
  end function

#elif SECTION == FIELD_METHODS
    procedure, private :: TYPED(add_field), TYPED(copy_field)
    generic :: add => TYPED(add_field)
    generic :: get => TYPED(copy_field)

#elif SECTION == FIELD_INTERFACES
  interface holdfast_fields_add
    module procedure TYPED(add_field)
  end interface
  interface holdfast_fields_get
    module procedure TYPED(copy_field)
  end interface

#elif SECTION == FIELD_PROCEDURES
  subroutine TYPED(add_field)(fields, name, values)
    class(holdfast_fields), intent(inout) :: fields
    character(*), intent(in) :: name
    ELEMENT, intent(in), target :: values(..)
    call add_field(fields, name, values, DECLARED(values))
  end subroutine

  type(holdfast_result) function TYPED(copy_field)(fields, name, values, start) result(outcome)
    class(holdfast_fields), intent(in) :: fields
    character(*), intent(in) :: name
    ELEMENT, intent(inout), target :: values(..)
    type(*), intent(in), target, optional :: start(..)
    outcome = copy_field(fields, name, values, DECLARED(values), start)
  end function
#endif

#undef ELEMENT
#undef TYPED
