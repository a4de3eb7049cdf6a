! Opening a store from an MPI communicator. Compile this file with your program, using your MPI's
! compiler, so that Holdfast links no MPI and works with any.
module holdfast_mpi
  use, intrinsic :: iso_c_binding
  use holdfast
  use mpi
  implicit none
  private
  public :: holdfast_open_mpi

contains

  ! Collective over `communicator`. With mpi_f08, pass its MPI_VAL.
  type(holdfast_result) function holdfast_open_mpi(store, communicator, options) result(outcome)
    type(holdfast_store), intent(out) :: store
    integer, intent(in), target :: communicator
    type(holdfast_options), intent(in), optional :: options
    type(holdfast_options) :: own
    integer :: error
    if (present(options)) own = options
    call MPI_Comm_rank(communicator, own%rank, error)
    call MPI_Comm_size(communicator, own%size, error)
    own%all_gather = c_funloc(all_gather)
    own%context = c_loc(communicator)
    outcome = store%open(own)
  end function

  integer(c_int) function all_gather(context, mine, all, size) bind(c, name="")
    type(c_ptr), value :: context
    integer(c_int8_t), intent(in) :: mine(*)
    integer(c_int8_t), intent(out) :: all(*)
    integer(c_size_t), value :: size
    integer, pointer :: communicator
    integer :: error
    call c_f_pointer(context, communicator)
    call MPI_Allgather(mine, int(size), MPI_BYTE, all, int(size), MPI_BYTE, communicator, error)
    all_gather = error
  end function

end module
