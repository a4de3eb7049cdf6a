! One member of an ensemble: an MPI job that integrates the Lorenz-96 model, and keeps its
! checkpoints in a store that outlives it. It handles no faults. `holdfast launch` starts it again,
! and it carries on from its last whole checkpoint. The model is chaotic, so one wrong bit would show.
!
! Usage: member CYCLES SECONDS_PER_CYCLE
program member
  use holdfast
  use mpi
  implicit none
  integer, parameter :: points = 64, steps_per_cycle = 250
  double precision, parameter :: forcing = 8d0, step_length = 0.001d0
  type(holdfast_store) :: store
  type(holdfast_result) :: found
  double precision :: x(-1:points + 1), total
  integer :: part, parts, cycles, seconds, done, step, error
  character(32) :: name, word

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, part, error)
  call MPI_Comm_size(MPI_COMM_WORLD, parts, error)
  call get_environment_variable("HOLDFAST_MEMBER", name)
  call get_command_argument(1, word)
  read (word, *) cycles
  call get_command_argument(2, word)
  read (word, *) seconds
  call holdfast_check(holdfast_attach(store))

  done = 0
  if (part == 0) then
    found = store%get_into("member/"//trim(name)//"/done", done)
    if (found%status /= HOLDFAST_NOT_FOUND) call found%check()
    print '("member ", a, " starts after cycle ", i0)', trim(name), done
    flush (6)
  end if
  call MPI_Bcast(done, 1, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
  if (done > 0) then
    call holdfast_check(store%get_into(key_of(done), x))
  else
    read (name, *) step
    x = forcing
    if (part == 0) x(1) = forcing + 0.01d0*(1 + step)
  end if

  do while (done < cycles)
    call exchange_edges()
    do step = 1, steps_per_cycle
      x(1:points) = x(1:points) + step_length* &
                    ((x(2:points + 1) - x(-1:points - 2))*x(0:points - 1) - x(1:points) + forcing)
    end do
    call sleep(seconds)  ! Stands for a larger model.
    done = done + 1
    call checkpoint()
  end do

  call MPI_Reduce(sum(x(1:points)), total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, 0, MPI_COMM_WORLD, error)
  if (part == 0) print '("member ", a, " ends with ", z16)', trim(name), total
  call holdfast_check(store%close())
  call MPI_Finalize(error)

contains

  function key_of(number) result(key)
    integer, intent(in) :: number
    character(:), allocatable :: key
    character(80) :: text
    write (text, '("member/", a, "/", i0, "/", i0)') trim(name), number, part
    key = trim(text)
  end function

  ! A checkpoint counts once all its parts are stored, and only then may the one before it go.
  subroutine checkpoint()
    call holdfast_check(store%put(key_of(done), x))
    call MPI_Barrier(MPI_COMM_WORLD, error)
    if (part == 0) call holdfast_check(store%put("member/"//trim(name)//"/done", done))
    call MPI_Barrier(MPI_COMM_WORLD, error)
    found = store%erase(key_of(done - 1))
  end subroutine

  subroutine exchange_edges()
    integer :: left, right
    left = modulo(part - 1, parts)
    right = modulo(part + 1, parts)
    call MPI_Sendrecv(x(points - 1), 2, MPI_DOUBLE_PRECISION, right, 0, x(-1), 2, &
                      MPI_DOUBLE_PRECISION, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE, error)
    call MPI_Sendrecv(x(1), 1, MPI_DOUBLE_PRECISION, left, 1, x(points + 1), 1, &
                      MPI_DOUBLE_PRECISION, right, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE, error)
  end subroutine

end program
