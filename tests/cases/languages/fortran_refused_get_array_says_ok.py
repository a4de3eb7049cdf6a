"""Fortran's `get_array` and a checkpoint's `get` say OK and read nothing, if the destination is an
array whose layout the binding refuses.

A restart then goes on from whatever the array held. The destinations are an assumed-size dummy,
as in any older model, and a pointer to components. Either the elements
or `InvalidArgument` would be right. --control reads into plain arrays.
"""

import tempfile

import compiled
from place import CONTROL, give_up, verdict

PROGRAM = """
module model
  use holdfast
  implicit none
  type cell
    real(8) :: depth, speed
  end type
  type(holdfast_store) :: store
  type(holdfast_checkpoints) :: saved
  real(8), parameter :: state(6) = [1, 2, 3, 4, 5, 6]
contains
  subroutine judge(what, outcome, got)
    character(*), intent(in) :: what
    type(holdfast_result), intent(in) :: outcome
    real(8), intent(in) :: got(6)
    if (outcome%ok .and. any(got /= state)) print "(3a, 6f4.0)", "WRONG: ", what, " is OK, with", got
  end subroutine
  subroutine restart(y)
    real(8), intent(inout) :: y(EXTENT)
    type(holdfast_result) :: outcome
    y(:6) = 0
    outcome = holdfast_get_array(store, "state", y)
    call judge("get_array into y(*)", outcome, y(:6))
    y(:6) = 0
    outcome = holdfast_checkpoints_get(saved, 1, 0, y)
    call judge("a checkpoint's get into y(*)", outcome, y(:6))
  end subroutine
  subroutine restart_field(p)
    real(8), pointer, intent(in) :: p(:)
    type(holdfast_result) :: outcome
    p = 0
    outcome = store%get_array("state", p)
    call judge("get_array into p => cells%depth", outcome, p)
  end subroutine
end module

program main
  use model
  implicit none
  type(cell), target :: cells(6)
  real(8), target :: plain(6)
  real(8), pointer :: p(:)
  call holdfast_check(store%open())
  call holdfast_check(store%put_array("state", state))
  call holdfast_check(store%checkpoints("model", 1, saved))
  call holdfast_check(saved%put(1, 0, state))
  call restart(plain)
  p => FIELD
  call restart_field(p)
  call holdfast_check(store%close())
  print "(a)", "done"
end program
"""

text = PROGRAM.replace("EXTENT", "6" if CONTROL else "*")
text = text.replace("FIELD", "plain" if CONTROL else "cells%depth")
with tempfile.TemporaryDirectory() as folder:
    code, out, error = compiled.job(1, compiled.build(folder, "model.f90", text))
print(out, end="")
if code != 0 or "done" not in out:
    give_up(error)
verdict("WRONG" in out and f"{out.count('WRONG')} reads were OK and read nothing")
