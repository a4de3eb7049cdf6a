"""A model's last step is never saved if its faster guest has ended, and a writer calls `latest`.

No fault, no monitor and no restart. Two Fortran guests follow the last release's recipe, and ask
`latest` after each put. The faster reaches `end program`. With --control it closes its store first.
"""

import subprocess
import time

from compiled import build
from procs import CONTROL, run

PROGRAM = f"""
program member
  use holdfast
  implicit none
  type(holdfast_store) :: store
  type(holdfast_checkpoints) :: saved
  type(holdfast_result) :: found, put
  integer :: part, step
  double precision :: x(4) = 1
  read *, part
  call holdfast_check(holdfast_attach(store))
  call holdfast_check(store%checkpoints("model", 2, saved))
  found = saved%latest()
  print *, "started"
  flush (6)
  do while (step /= 3)
    read *, step
    put = saved%put(step, part, x)
    found = saved%latest()
    print *, put%status == HOLDFAST_OK
    flush (6)
  end do
  {"call holdfast_check(store%close())" if CONTROL else ""}
end program
""".replace("  read *, part", "  step = 0\n  read *, part")


def tell(process, number):
    print(number, file=process.stdin, flush=True)
    return process.stdout.readline().strip()


def scenario(job):
    program = build(job.root, "member.f90", PROGRAM)
    reader = job.ranks(3)[0]
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=job.env())
    model = [subprocess.Popen([program], **pipes) for _ in range(2)]
    job.all += model
    assert [tell(process, part) for part, process in enumerate(model)] == ["started"] * 2
    for step, part in (1, 0), (1, 1), (2, 0), (2, 1), (3, 0):
        assert tell(model[part], step) == "T"
    assert model[0].wait(30) == 0
    time.sleep(1)
    is_saved = tell(model[1], 3)
    latest = reader("store.checkpoints('model', 2, keep=1).latest()")
    return latest != 3 and f"the last put's success is {is_saved}, and latest is {latest}"


run(scenario)
