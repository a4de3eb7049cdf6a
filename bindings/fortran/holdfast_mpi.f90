! Opening a store and resuming checkpoints over an MPI communicator. Compile this file with your
! program, using your MPI's compiler, so that Holdfast links no MPI and works with any.
module holdfast_mpi
  use, intrinsic :: iso_c_binding
  use holdfast
  use mpi, only: MPI_COMM_WORLD
  implicit none
  private
  public :: holdfast_open_mpi, holdfast_resume_mpi

  ! MPI's integers stay as they are under -fdefault-integer-8.
  integer, parameter :: handle = kind(MPI_COMM_WORLD)

  ! Collective over the communicator, which may come from mpi_f08, mpi or mpif.h.
  interface holdfast_open_mpi
    module procedure open_from_type, open_from_handle
  end interface
  interface holdfast_resume_mpi
    module procedure resume_from_type, resume_from_handle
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
    integer(handle), intent(in), target :: communicator
    type(holdfast_options), intent(in), optional :: options
    type(holdfast_options) :: own
    integer(handle) :: rank, ranks, error
    if (present(options)) own = options
    call MPI_Comm_rank(communicator, rank, error)
    call MPI_Comm_size(communicator, ranks, error)
    own%rank = rank
    own%size = ranks
    own%all_gather = c_funloc(all_gather)
    own%context = c_loc(communicator)
    outcome = store%open(own)
  end function

  type(holdfast_result) function resume_from_type(saved, communicator, at_most) result(outcome)
    use mpi_f08, only: MPI_Comm
    type(holdfast_checkpoints), intent(in) :: saved
    type(MPI_Comm), intent(in) :: communicator
    class(*), intent(in), optional :: at_most
    outcome = resume_from_handle(saved, communicator%MPI_VAL, at_most)
  end function

  type(holdfast_result) function resume_from_handle(saved, communicator, at_most) result(outcome)
    use mpi
    type(holdfast_checkpoints), intent(in) :: saved
    integer(handle), intent(in), target :: communicator
    class(*), intent(in), optional :: at_most
    integer(handle) :: rank, ranks, error
    call MPI_Comm_rank(communicator, rank, error)
    call MPI_Comm_size(communicator, ranks, error)
    outcome = saved%resume_group(int(rank, c_int), int(ranks, c_int), c_funloc(all_gather), &
                                 c_loc(communicator), at_most)
  end function

  integer(c_int) function all_gather(context, mine, all, size) bind(c, name="")
    use mpi
    type(c_ptr), value :: context
    integer(c_int8_t), intent(in) :: mine(*)
    integer(c_int8_t), intent(out) :: all(*)
    integer(c_size_t), value :: size
    integer(handle), pointer :: communicator
    integer(handle) :: bytes, error
    call c_f_pointer(context, communicator)
    bytes = int(size, handle)
    call MPI_Allgather(mine, bytes, MPI_BYTE, all, bytes, MPI_BYTE, communicator, error)
    all_gather = error
  end function

end module
