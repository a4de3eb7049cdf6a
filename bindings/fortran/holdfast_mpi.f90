! Opening a store from an MPI communicator. Compile this file with your program, using your MPI's
! compiler, so that Holdfast links no MPI and works with any.
module holdfast_mpi
  use, intrinsic :: iso_c_binding
  use holdfast
  implicit none
  private
  public :: holdfast_open_mpi

  ! Collective over the communicator, which may come from mpi_f08, mpi or mpif.h.
  interface holdfast_open_mpi
    module procedure open_from_type, open_from_handle
  end interface

contains

  type(holdfast_result) function open_from_type(store, communicator, options) result(outcome)
    use mpi_f08, only: MPI_Comm
    type(holdfast_store), intent(out) :: store
    type(MPI_Comm), intent(in) :: communicator
    type(holdfast_options), intent(in), optional :: options
    outcome = open_from_handle(store, communicator%MPI_VAL, options)
  end function

  type(holdfast_result) function open_from_handle(store, communicator, options) result(outcome)
    use mpi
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
    use mpi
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
