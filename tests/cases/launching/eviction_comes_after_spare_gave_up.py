"""`launch` kills a returned rank after its spare has given up, so that neither does its work.

A range's three holders return from a cut. Their spares wait in `open` for one repair each, which on
slow links outlasts their timeout. That stands for a large store and the default of 300 s.

Promise: docs/slurm.md: a lost node's "ranks restart on a spare". In the control spares wait longer.
"""

# Needs: slurm.

import re

from slurm import CONTROL, give_up, play, verdict
from spared_nodes import CHOOSE, MOVES

RANK = f"""
import os, pathlib, time, holdfast
is_first = os.environ["HOLDFAST_RESTARTS"] == "0"
with holdfast.open(retry_for=60, timeout=300 if is_first or {CONTROL} else 10) as store:
    for n in range(300 * is_first): store.put(f"state/{{store.rank}}/{{n}}", bytes(100_000))
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while not os.path.exists("finish"): time.sleep(0.1)
    pathlib.Path(f"done-{{store.rank}}").touch()
"""

output = play(
    f"""power_on n8; power_on n9; await nodes_are idle 'n[0-9]'
    HOLDFAST_COPIES=3 sbatch -N10 job.sbatch --spares 3 --lost-after 5 $PYTHON rank.py
    await test -e ready; export HOLDFAST_DIR=holdfast-1; lost=$($PYTHON choose.py); sleep 3
    for rank in $lost; do tc -n n$rank qdisc add dev eth0 root tbf rate 10mbit burst 32k latency 20ms; done
    for rank in $lost; do echo link set n$rank down; done | ip -batch -
    {MOVES}
    for rank in $lost; do echo link set n$rank up; done | ip -batch -; sleep 15
    for rank in $lost; do tc -n n$rank qdisc del dev eth0 root; done; sleep 10
    touch finish
    for second in $(seq 20); do if test $(ls done-* | wc -l) != 7; then sleep 1; fi; done
    echo DONE $(ls done-* | wc -l); grep -h 'did not start' holdfast-1/rank-*.out || true; scancel 1""",
    {"rank.py": RANK, "choose.py": CHOOSE},
    [
        "NodeName=n[8-9] NodeAddr=10.7.0.[18-19] CPUs=2 RealMemory=1000",
        "TopologyPlugin=topology/none",
        "SlurmdTimeout=300",
    ],
)
print("\n".join(line[:200] for line in output.splitlines()))
if not (done := re.search(r"DONE (\d)", output)):
    give_up("the job did not come to its end")
verdict(done[1] != "7" and "did not start" in output and f"only {done[1]} of 7 ranks finished")
