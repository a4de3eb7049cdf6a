"""Under `holdfast launch`, a network cut of 40 s loses every coded block for good, though nothing crashed.

Five of twelve nodes lose the network, so 8+4 blocks are out of reach, while every range still has a
holder that is up. After 30 s `launch` gives their ranks to spares, and has the five nodes kill the old
ranks, which hold the only missing fragments. The spares' `open` would have waited for them. When the
network is back, those ranks are dead, and no block can ever be read again.

Promises: docs/guarantees.md ("If the ranks were only paused or cut off, everything returns when
they do"), the manual, and docs/slurm.md: "If it returns, its old ranks are killed, unless their
copies are needed".
Control: the same cut with no spares. All blocks return.
Needs: root and Slurm. It adds nine nodes to the private cluster.
"""

# Needs: slurm.

import re

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
with holdfast.open(retry_for=300) as store:
    if store.rank == 0 and not store.get("ready"):
        for index in range(20): store.put(f"block/{index}", bytes([index]) * 300_001)
        while store.status()["blocks"]["coded"] < 20: time.sleep(0.5)
        store.put("ready", b"")
        pathlib.Path("ready").touch()
    while True: time.sleep(1)
"""
CHECK = """
import time, holdfast
store, end = holdfast.attach(timeout=30), time.time() + 30
while True:
    got = store.get_many([f"block/{index}" for index in range(20)])
    good = sum(getattr(item, "value", None) == bytes([n]) * 300_001 for n, item in enumerate(got))
    if good == 20 or time.time() > end or isinstance(got[0], holdfast.Lost): break
    time.sleep(1)
print("READ", good, {type(item).__name__ for item in got})
"""
SPARES = 0 if CONTROL else 5
output = play(
    f"""for node in n{{8..16}}; do power_on $node; done; await nodes_are idle 'n[0-16]'
    HOLDFAST_TOPOLOGY=$PWD/chassis.csv sbatch --nodelist='n[0-{11 + SPARES}]' --nodes={12 + SPARES} \\
        job.sbatch --spares {SPARES} "$PYTHON" rank.py
    await test -e ready; sleep 3; export HOLDFAST_DIR=holdfast-1; holdfast status
    for node in n{{7..11}}; do ip link set $node down; done
    sleep 15; echo DURING THE CUT; holdfast status || true; sleep 25
    for node in n{{7..11}}; do ip link set $node up; done
    sleep 10; "$PYTHON" check.py; holdfast status || true; scancel 1""",
    {
        "rank.py": RANK,
        "check.py": CHECK,
        "chassis.csv": "host,chassis\n" + "".join(f"n{n},c{n // 2}\n" for n in range(17)),
    },
    [
        "NodeName=n[8-16] NodeAddr=10.7.0.[18-26] CPUs=2 RealMemory=1000",
        "TopologyPlugin=topology/none",
        "SlurmdTimeout=300",
        "KillWait=1",
    ],
)
print("\n".join(line[:200] for line in output.splitlines()))
read = re.search(r"^READ (\d+)", output, re.M)
if not read or "coded as 8+4" not in output:
    give_up("the job did not start with coded blocks, or was not read")
verdict(read[1] != "20" and f"after the cut, only {read[1]} of 20 acknowledged blocks can be read")
