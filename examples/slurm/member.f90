! One member of an ensemble: an MPI job that integrates the Lorenz-96 model, and keeps its
! checkpoints in a store that outlives it. It handles no faults. `holdfast launch` starts it again,
! and it carries on from its last whole checkpoint. The model is chaotic, so one wrong bit would show.
!
! Usage: member CYCLES SECONDS_PER_CYCLE
include "holdfast_mpi.f90"

program member
  use holdfast
  use holdfast_mpi
  use mpi
  implicit none
  integer, parameter :: points = 64, steps_per_cycle = 250
  double precision, parameter :: forcing = 8d0, step_length = 0.001d0
  type(holdfast_store) :: store
  type(holdfast_checkpoints) :: saved
  type(holdfast_result) :: found
  double precision :: x(points), total
  integer :: part, parts, cycles, seconds, done, number, error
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
  if (part == 0) print '("member ", a, " has attached")', trim(name)
  flush (6)

  call holdfast_check(store%checkpoints("member/"//trim(name), parts, saved))
  done = 0
  found = holdfast_resume_mpi(saved, MPI_COMM_WORLD)  ! Shuts the processes of earlier starts out.
  if (found%status /= HOLDFAST_NOT_FOUND) then
    call found%check()
    done = int(found%number)
  end if
  if (part == 0) print '("member ", a, " starts after cycle ", i0)', trim(name), done
  flush (6)
  if (done == 0) then
    read (name, *) number
    x = forcing
    x(1) = forcing + 0.01d0*(1 + number*parts + part)
  else
    call holdfast_check(saved%get(done, part, x))
  end if

  do while (done < cycles)
    call integrate()
    call sleep(seconds)  ! Stands for a larger model.
    done = done + 1
    call holdfast_check(saved%put(done, part, x))
  end do

  call MPI_Reduce(sum(x), total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, 0, MPI_COMM_WORLD, error)
  if (part == 0) print '("member ", a, " ends with ", z16)', trim(name), total
  call saved%free()
  call holdfast_check(store%close())
  call MPI_Finalize(error)

contains

  ! Each process has a ring of points, whose forcing follows its neighbour's ring.
  subroutine integrate()
    double precision :: neighbour
    integer :: step
    call MPI_Sendrecv(x(1), 1, MPI_DOUBLE_PRECISION, modulo(part + 1, parts), 0, neighbour, 1, &
                      MPI_DOUBLE_PRECISION, modulo(part - 1, parts), 0, MPI_COMM_WORLD, &
                      MPI_STATUS_IGNORE, error)
    do step = 1, steps_per_cycle
      x = x + step_length*((cshift(x, 1) - cshift(x, -2))*cshift(x, -1) - x + forcing + neighbour/10)
    end do
  end subroutine

end program
