"""A range's three holders return from a cut, on slow links, and one that still runs then crashes."""

from slurm import CONTROL, give_up, play

RANK = """
import os, pathlib, time, holdfast
with holdfast.open(retry_for=60) as store:
    pathlib.Path(f"opened-{store.rank}-" + os.environ["HOLDFAST_RESTARTS"]).touch()
    for n in range(300 * (os.environ["HOLDFAST_RESTARTS"] == "0")):
        store.put(f"state/{store.rank}/{n}", bytes(100_000))
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    time.sleep(170)
"""
CHOOSE = """
import itertools, json, subprocess
for key in map(str, itertools.count()):
    holders = json.loads(subprocess.check_output(["holdfast", "locate", key, "--json"]))["holders"]
    if all(ranks := [holder["rank"] for holder in holders]): break
print(*ranks)
"""
READ = """
import holdfast
store = holdfast.attach(retry_for=15)
try: print("FINDS", sum(1 for _ in store.scan("state/")))
except holdfast.Error as error: print("FAILS:", error)
"""
MOVES = 'for rank in $lost; do await grep -q "restarting rank $rank" holdfast-1/launch.out; done'


def return_and_crash(seconds_apart=0):
    output = play(
        f"""power_on n8; power_on n9; await nodes_are idle 'n[0-9]'
        HOLDFAST_COPIES=3 sbatch -N10 job.sbatch --spares 3 --lost-after {100 if CONTROL else 5} $PYTHON rank.py
        await test -e ready; export HOLDFAST_DIR=holdfast-1; lost=$($PYTHON choose.py); sleep 3
        for rank in $lost; do
          ip link set n$rank down
          tc -n n$rank qdisc add dev eth0 root tbf rate 10mbit burst 32k latency 20ms
        done
        {"sleep 6" if CONTROL else MOVES}
        for rank in $lost; do ip link set n$rank up; sleep {seconds_apart}; done; sleep 10
        for rank in $lost; do if ! test -e opened-$rank-1; then echo "RUNS $rank"; last=$rank; fi; done
        power_off n$last; echo CRASHED; $PYTHON read.py; holdfast status || true; scancel 1""",
        {"rank.py": RANK, "choose.py": CHOOSE, "read.py": READ},
        [
            "NodeName=n[8-9] NodeAddr=10.7.0.[18-19] CPUs=2 RealMemory=1000",
            "TopologyPlugin=topology/none",
            "SlurmdTimeout=300",
        ],
    )
    print("\n".join(line[:200] for line in output.splitlines()))
    if "FINDS" not in output and "FAILS" not in output:
        give_up("the keys were not read")
    return output
