"""Lost nodes that hold a range's last copies return, and shut their spares' ranks out.

In the control only one of them is lost, so that no data needs it.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
while os.environ["HOLDFAST_RESTARTS"] != "0" and not os.path.exists("back"): time.sleep(0.1)
with holdfast.open(retry_for=60) as store:
    pathlib.Path(f"opened-{store.rank}-" + os.environ["HOLDFAST_RESTARTS"]).touch()
    while not os.path.exists("go"): time.sleep(0.1)
    print("FINDS", store[open("key").read()], flush=True)
"""
CHOOSE = f"""
import itertools, json, subprocess
for key in map(str, itertools.count()):
    holders = json.loads(subprocess.check_output(["holdfast", "locate", key, "--json"]))["holders"]
    if all(ranks := [holder["rank"] for holder in holders]): break
open("key", "w").write(key)
print(*ranks[{2 * CONTROL}:])
"""
output = play(
    """power_on n8; power_on n9; await nodes_are idle 'n[0-9]'
    HOLDFAST_COPIES=3 sbatch --nodes=10 job.sbatch --spares 3 --lost-after 5 $PYTHON rank.py
    await test -e opened-0-0; export HOLDFAST_DIR=holdfast-1; lost=$($PYTHON choose.py)
    holdfast put $(cat key) kept; sleep 3
    for rank in $lost; do ip link set n$rank down; done
    for rank in $lost; do await grep -q "restarting rank $rank" holdfast-1/launch.out; done
    for rank in $lost; do ip link set n$rank up; done
    await eval 'holdfast status >/dev/null'; sleep 4; touch back; echo RETURNED
    for rank in $lost; do
      await eval "test -e opened-$rank-1 || grep -q 'already running' holdfast-1/rank-$rank.out"
    done; touch go""",
    {"rank.py": RANK, "choose.py": CHOOSE},
    [
        "NodeName=n[8-9] NodeAddr=10.7.0.[18-19] CPUs=2 RealMemory=1000",
        "TopologyPlugin=topology/none",
        "SlurmdTimeout=300",
    ],
)
print("\n".join(line[:200] for line in output.splitlines()))
if "RETURNED" not in output:
    give_up("the nodes did not return")
is_whole = output.count("FINDS b'kept'") == 7 and "ExitCode=0:0" in output
verdict(not is_whole and "a spare's rank was refused, or the key was lost")
