"""`launch --hung-after` restarts a member that works or waits, or misses one that does not.

Each program of the launch behaves in one way, and the last watches them by `members()`. Nothing
asks for snapshots. The control has no `--hung-after`, and so nobody that hangs.
"""

# Needs: slurm.

import re
import tempfile

import compiled
from slurm import CONTROL, give_up, play, verdict

MEMBER = """
import os, signal, sys, time, holdfast
role, env = sys.argv[1], os.environ
is_first, task = env["HOLDFAST_RESTARTS"] == "0", int(env["SLURM_PROCID"])
with holdfast.attach(retry_for=30) as store:
    if role == "works":
        while "end" not in store: store.alive(), time.sleep(0.5)
    elif role == "waits":
        print("WAITS", sys.argv[2:], env["SLURM_NTASKS"], env["HOLDFAST_MEMBER"], env["HOLDFAST_MEMBERS"])
        if task > 0:  # As in a broadcast.
            while not os.path.exists("end"): time.sleep(0.1)
        elif env["HOLDFAST_MEMBER"] == "0":
            while not store.wait("end", timeout=0.01): time.sleep(0.2)
        else:
            next(iter(store.log("news").follow()))
    elif role == "stops":
        if is_first and task == 1: os.kill(os.getpid(), signal.SIGSTOP)
        store.wait("end", timeout=None)
    elif role == "hangs":
        saved = store.checkpoints("hangs")
        if saved.resume_alone() is None: saved.put(7, 0, b"state")
        open("hung", "a").write(env["HOLDFAST_FAILURES"]), time.sleep(300)
    else:
        while (all := store.members())[4].state == "running" or all[4].state == "restarting":
            store.alive(), time.sleep(0.5)
        print("SEES", [(m.program, m.number, m.state, m.step, m.restarts) for m in all], flush=True)
        open("seen", "w").close()
        store.wait("end", timeout=None)
"""
CPP = r"""
#include <holdfast/store.h>
#include <cstdio>
int main() {
  holdfast::Store store = holdfast::Store::attach().value();
  store.alive().check();
  const auto all = store.members().value();
  const holdfast_member& one = all.at(4);
  std::printf("C++ %zu %d %d %d %d\n", all.size(), one.state == HOLDFAST_MEMBER_GIVEN_UP,
              one.program, one.failures, int(one.step));
}
"""
FORTRAN = """
use holdfast
type(holdfast_store) :: store
type(holdfast_member), allocatable :: all(:)
call holdfast_check(store%attach())
call holdfast_check(store%members(all))
print '("Fortran", 5(1x, i0))', size(all), merge(1, 0, all(5)%state == HOLDFAST_MEMBER_GIVEN_UP), &
  all(5)%program, all(5)%failures, all(5)%step
call holdfast_check(store%close())
end
"""
folders = [tempfile.TemporaryDirectory() for _ in range(2)]
guests = map(compiled.build, [each.name for each in folders], ["a.cpp", "a.f90"], [CPP, FORTRAN])
RUN = '"$PYTHON" member.py'
SCRIPT = f"""#!/bin/bash
exec holdfast launch {"" if CONTROL else "--hung-after 4"} \\
    --members 1 --tasks-per-node 1 {RUN} works \\
    : --members 2 -- {RUN} waits : -- '$x' '[1,2]' '' \\
    : --members=1 --nodes 2 --tasks-per-node 1 {RUN} {"works" if CONTROL else "stops"} \\
    : --members 1 --tasks-per-node 1 {"false" if CONTROL else RUN + " hangs"} \\
    : --members 1 --tasks-per-node 1 {RUN} watches
"""
output = play(
    f"""chmod 755 .; sbatch --nodes=7 --ntasks-per-node=2 all.sbatch; export HOLDFAST_DIR=holdfast-1
    await test -e seen; sleep 2; pgrep -f 'py hangs$' | xargs -r ps -o args= | sed '/launch/d' | sed 's/^/LEFT /'
    {"; ".join(guests)}
    holdfast status --prometheus | grep ^holdfast_members; holdfast top --once || true
    setpriv --reuid 65534 --regid 65534 --clear-groups cat holdfast-1/members.json | wc -l | sed 's/^/OPERATOR /'
    touch end; "$PYTHON" -c 'import holdfast
with holdfast.attach() as store: store.log("news").append(b"x"), store.put("end", b"kept")'
    await job_has_ended; echo "FAILURES $(cat hung)"; holdfast get end --snapshot holdfast-1/snapshots""",
    {"member.py": MEMBER, "all.sbatch": SCRIPT},
    timeout=120,
)
print(output)
if "Submitted" not in output:
    give_up("the job did not start")
restarts, step = (0, None) if CONTROL else (1, 7)
SEEN = [
    (0, 0, "running", None, 0),
    (1, 0, "running", None, 0),
    (1, 1, "running", None, 0),
    (2, 0, "running", None, restarts),
    (3, 0, "given up", step, 3),
    (4, 0, "running", None, 0),
]
verdict(
    (f"SEES {SEEN}" not in output and "members() gave something else")
    or (
        "WAITS [':', '--', '$x', '[1,2]', ''] 2 1 2" not in output
        and "a program got the wrong words or shape"
    )
    or (output.count(f" 6 1 3 4 {step or 0}\n") != 2 and "C++ or Fortran got something else")
    or (not CONTROL and "FAILURES 0123" not in output and "the failures were miscounted")
    or ("LEFT" in output and "a member that was given up ran on")
    or (not re.search(r"end for \d+ s, by member", output) and "top lacks the awaited key")
    or ('holdfast_members{state="given up"} 1' not in output and "the metrics lack the member")
    or ("OPERATOR 1" not in output and "another account cannot read the report")
    or (f"ExitCode={1 if CONTROL else 124}:0" not in output and "the job had another exit code")
    or ("kept" not in output.replace("kept failing", "") and "the store was not saved")
)
