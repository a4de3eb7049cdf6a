! An ensemble that ends with the result of a calm run, whichever ranks die or pause.
program ensemble
  use, intrinsic :: iso_fortran_env, only: real64, output_unit
  use holdfast
  implicit none
  integer, parameter :: members = 24, cycles = 20, cells = 10000
  type(holdfast_store) :: store
  type(holdfast_ledger) :: ledger
  type(holdfast_claim) :: task
  type(holdfast_result) :: claimed
  real(real64) :: mean(cells), state(cells)
  character(32) :: name
  integer :: round, member, cell

  call holdfast_check(store%open(holdfast_options(retry_for=60)))
  mean = 0
  do round = 0, cycles - 1
    write (name, '(a, i0)') "cycle/", round
    call holdfast_check(store%ledger(name, members, ledger, lease=10.))
    do
      claimed = ledger%claim(task)
      if (claimed%status == HOLDFAST_NOT_FOUND) exit
      call claimed%check()
      state = 0.9_real64*cshift(mean, 1) + [(sin(real(cell*task%index + round, real64)), cell=1, cells)]
      write (name, '(a, i0, a, i0)') "state/", round, "/", task%index
      call holdfast_check(store%put_array(name, state))
      call holdfast_check(task%finish())
    end do
    call ledger%free()
    mean = 0
    do member = 0, members - 1
      write (name, '(a, i0, a, i0)') "state/", round, "/", member
      call holdfast_check(store%get_array(name, state))
      mean = mean + state/members
    end do
    print '(a, i0, a, i0, a, es24.16)', "rank ", store%rank, ": cycle ", round, ", sum ", sum(mean)
    flush (output_unit)
  end do
  call holdfast_check(store%close())
end program
