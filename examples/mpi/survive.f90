! An MPI job that loses rank 0, and finishes with all of its data. It saves a snapshot in the
! directory that its argument names. Started from that snapshot, at any size, it reads them again.
program survive
  use holdfast
  use holdfast_mpi
  use mpi
  implicit none
  type(holdfast_store) :: store
  type(holdfast_result) :: result
  type(holdfast_task) :: saving
  double precision :: block(400, 250), total
  integer, allocatable :: down(:)
  integer :: error, blocks, other
  character(4096) :: path

  call MPI_Init(error)
  call holdfast_check(holdfast_open_mpi(store, MPI_COMM_WORLD))

  result = store%get_into("blocks", blocks)
  if (result%status == HOLDFAST_NOT_FOUND) then
    call share_and_lose_a_rank()
  else
    call result%check()
  end if

  total = 0
  do other = 0, blocks - 1
    call holdfast_check(store%get_into(key_of(other), block))
    total = total + block(400, 250)
  end do
  print '("rank ", i0, " has every block: sum ", i0)', store%rank, nint(total)
  flush (6)

  call get_command_argument(1, path)
  if (store%rank == 1 .and. path /= "") then
    call holdfast_check(store%snapshot(path, saving))
    call holdfast_check(saving%wait())
    call saving%free()
  end if
  call holdfast_check(store%down_ranks(down))
  call holdfast_check(store%close())
  if (size(down) == 0) call MPI_Finalize(error)  ! It would wait for a dead rank.

contains

  subroutine share_and_lose_a_rank()
    blocks = store%size
    block = store%rank
    call holdfast_check(store%put(key_of(store%rank), block))
    result = store%add("ready", 1_8)
    call result%check()
    if (result%number == store%size) call holdfast_check(store%put("blocks", blocks))
    call holdfast_check(store%wait("blocks", timeout=60.0))
    if (store%rank == 0) call kill(getpid(), 9)
    do
      call holdfast_check(store%down_ranks(down))
      if (size(down) > 0) exit
      call sleep(1)
    end do
  end subroutine

  character(32) function key_of(rank)
    integer, intent(in) :: rank
    write (key_of, '("block/", i0)') rank
  end function

end program
