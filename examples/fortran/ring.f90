! Each rank publishes a block, and reads that of the next rank.
program ring
  use, intrinsic :: iso_fortran_env, only: real64
  use holdfast
  implicit none
  type(holdfast_store) :: store
  type(holdfast_result) :: item
  real(real64) :: block(1000)
  character(32) :: key
  integer :: next

  call holdfast_check(store%open())

  block = store%rank
  write (key, '("block/", i0)') store%rank
  call holdfast_check(store%put(key, block))

  next = mod(store%rank + 1, store%size)
  write (key, '("block/", i0)') next
  call holdfast_check(store%wait(key, timeout=60.0))
  item = store%get_into(key, block)
  call item%check()
  print '("rank ", i0, " read ", i0, " bytes from rank ", i0)', store%rank, item%size, nint(block(1))

  call holdfast_check(store%close())
end program
