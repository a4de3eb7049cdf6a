"""Two of a range's three holders return from a cut, and `launch` kills both while the third is still
being copied. One crash then loses its keys.

Promise: docs/slurm.md: a returned node's "old ranks are killed, once their copies and fragments are
not needed". In the control the cut is shorter than `--lost-after`, so that no rank moves.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict
from spared_nodes import CHOOSE, MOVES, RANK, READ

output = play(
    f"""power_on n8; power_on n9; await nodes_are idle 'n[0-9]'
    HOLDFAST_COPIES=3 sbatch -N10 job.sbatch --spares 3 --lost-after {100 if CONTROL else 5} $PYTHON rank.py
    await test -e ready; export HOLDFAST_DIR=holdfast-1
    set -- $($PYTHON choose.py); last=$1; lost="$2 $3"; sleep 3
    tc -n n$last qdisc add dev eth0 root tbf rate 10mbit burst 32k latency 20ms
    for rank in $lost; do ip link set n$rank down; done
    {"sleep 6" if CONTROL else MOVES}
    for rank in $lost; do ip link set n$rank up; done; sleep 5
    power_off n$last; $PYTHON read.py; holdfast status || true; scancel 1""",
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
verdict("FINDS 2100" not in output and "one crash took the last copy of a range")
