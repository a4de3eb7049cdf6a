"""`launch` kills a returned rank though its spare has lost power, so that neither does its work.

Promise: docs/slurm.md: a lost node's "ranks restart on a spare". In the control the spare lives,
and the old rank must be killed.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
restarts = os.environ["HOLDFAST_RESTARTS"]
if restarts != "0":
    pathlib.Path("spare-loads").touch()
    while not os.path.exists("loaded"): time.sleep(0.1)
with holdfast.open(retry_for=60) as store:
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while not os.path.exists("finish"): time.sleep(0.1)
    pathlib.Path(f"done-{store.rank}-{restarts}").touch()
"""
LOSS = "power_off n5; await grep -q 'node n5 is lost' holdfast-1/launch.out"

output = play(
    f"""sbatch --nodes=6 job.sbatch --spares 1 --lost-after 5 $PYTHON rank.py
    await test -e ready; sleep 3
    ip link set n2 down; await test -e spare-loads; {"true" if CONTROL else LOSS}
    ip link set n2 up; sleep 8; touch loaded; sleep 3; touch finish
    for second in $(seq 10); do if ! ls done-2-* > /dev/null 2>&1; then sleep 1; fi; done
    sleep 1; echo FINISHED: done-*; scancel 1""",
    {"rank.py": RANK},
    ["SlurmdTimeout=300"],
)
print("\n".join(line[:200] for line in output.splitlines()[-20:]))
if "done-0-0" not in output:
    give_up("the job did not come to its end")
finishers = [run for run in ("done-2-0", "done-2-1") if run in output]
verdict(len(finishers) != 1 and f"rank 2 was finished by {len(finishers)} processes")
