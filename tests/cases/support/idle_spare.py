"""Two ranks move to a spare. Except in the control, one of its tasks has been killed."""

from slurm import CONTROL, give_up, play

RANK = """
import os, pathlib, time, holdfast
with holdfast.open(retry_for=20) as store:
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while not os.path.exists("end"): time.sleep(0.1)
"""
KILL = """for p in /proc/[0-9]*; do
      if grep -qzx SLURM_PROCID=13 $p/environ 2>/dev/null && grep -qz -- --board $p/cmdline; then kill -9 ${p#/proc/} && echo KILLED || true; fi
    done"""


def move_to_spare():
    output = play(
        f"""sbatch --nodes=7 --ntasks-per-node=2 job.sbatch --spares 1 "$PYTHON" rank.py; await test -e ready; sleep 4
        {"" if CONTROL else KILL}
        holdfast drain --dir holdfast-1 n3; await grep -q 'restarting ranks' holdfast-1/launch.out; sleep 3; touch end""",
        {"rank.py": RANK},
        timeout=60,
    )
    print(output)
    if "restarting ranks" not in output:
        give_up("the ranks did not move")
    return output
