! An MPI job that loses rank 0, and finishes with all of its data. It saves a snapshot in the
! directory that its argument names. Started from that snapshot, at any size, it reads them again.
program survive
  use holdfast
  use holdfast_mpi
  use mpi
  implicit none
  integer, parameter :: blocks = 6
  type(holdfast_store) :: store
  type(holdfast_checkpoints) :: saved
  type(holdfast_result) :: latest
  type(holdfast_task) :: saving
  double precision :: block(400, 250), total
  integer, allocatable :: survivors(:)
  integer :: error, part, rank, ranks
  character(4096) :: path

  call MPI_Init(error)
  call holdfast_check(holdfast_open_mpi(store, MPI_COMM_WORLD))
  rank = store%rank
  ranks = store%size

  call holdfast_check(store%checkpoints("blocks", blocks, saved))
  latest = holdfast_resume_mpi(saved, MPI_COMM_WORLD)
  if (latest%status == HOLDFAST_NOT_FOUND) then
    do part = rank, blocks - 1, ranks
      block = part
      call holdfast_check(saved%put(1, part, block))
    end do
    call holdfast_check(store%barrier("stored", survivors))
    if (rank == 0) call kill(getpid(), 9)
    ! Unlike MPI_Barrier, this opens once the missing rank is known to be down.
    call holdfast_check(store%barrier("survived", survivors))
  else
    call latest%check()
  end if

  total = 0
  do part = 0, blocks - 1
    call holdfast_check(saved%get(1, part, block))
    total = total + block(400, 250)
  end do
  call saved%free()

  call get_command_argument(1, path)
  if (rank == 1 .and. path /= "") then
    call holdfast_check(store%snapshot(path, saving))
    call holdfast_check(saving%wait())
    call saving%free()
  end if
  call holdfast_check(store%close())
  print '("rank ", i0, " has every block: sum ", i0)', rank, nint(total)
  flush (6)
  if (latest%status /= HOLDFAST_NOT_FOUND) call MPI_Finalize(error)  ! It would wait for a dead rank.
end program
