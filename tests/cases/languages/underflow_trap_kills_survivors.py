"""In a program that traps floating-point underflow, one rank's crash makes the survivors die of
SIGFPE.
"""

import sys
import tempfile

from compiled import build, job

PROGRAM = """
program model
  use holdfast
  implicit none
  type(holdfast_store) :: store
  type(holdfast_result) :: r
  character(20) :: key
  integer :: i, good
  r = store%open(); call r%check()
  do i = 1, 100
    write (key, '(i0,"/",i0)') store%rank, i
    r = store%put(key, i); call r%check()
  end do
  r = store%barrier("written"); call r%check()
  call sleep(1)
  if (store%rank == 6) call kill(getpid(), 9)
  call sleep(3)
  good = 0
  do i = 1, 100
    write (key, '("6/",i0)') i
    r = store%get(key)
    if (.not. r%ok) exit
    good = good + 1
  end do
  print '("read ",i0)', good
  flush (6)
  if (good < 100) call kill(getpid(), 9)
  r = store%close(10)
end program
"""
with tempfile.TemporaryDirectory() as folder:
    traps = "invalid,zero,overflow" + ("" if "--control" in sys.argv else ",underflow")
    code, out, err = job(7, build(folder, "model.f90", PROGRAM, "-ffpe-trap=" + traps))
died, whole = err.count("Program received signal SIGFPE"), out.count("read 100")
print(f"one rank was killed; {died} others died of SIGFPE; {whole} of 6 read its 100 keys")
sys.exit(1 if died else 0 if whole == 6 else 2)
