"""An ensemble with `--requeue` that has lost nodes and blocks is never requeued, and idles on its nodes.

Five of twelve nodes lose power, and there is no spare. `launch` wants to save and then requeue. The
save cannot succeed, as 8+4 blocks lack fragments. For that case `launch` requeues unsaved after five
failures, but only if the store is unsound. The ranges have all been repaired, so it tries for ever.
(The script names the dead to `recover` only so that each try fails at once, not after a minute.)

Promise: docs/slurm.md, "`--requeue` requeues the job ... when it cannot go on without a spare"
(docs/slurm.md).
Control: the store has no blocks, so it is saved and requeued.
Needs: root and Slurm. It adds four nodes to the private cluster.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MEMBER = f"""
import os, pathlib, time, holdfast
with holdfast.attach(timeout=60, retry_for=300) as store:
    if os.environ["HOLDFAST_MEMBER"] == "0" and os.environ["SLURM_PROCID"] == "0":
        for index in range(20): store.put(f"block/{{index}}", bytes({100 if CONTROL else 300_001}))
        pathlib.Path("ready").touch()
    while True: time.sleep(1)
"""
output = play(
    """for node in n{8..11}; do power_on $node; done; await nodes_are idle 'n[0-11]'
    HOLDFAST_TOPOLOGY=$PWD/chassis.csv sbatch --nodes=12 \\
        job.sbatch --members 2 --requeue --lost-after 5 "$PYTHON" member.py
    await test -e ready; sleep 3; export HOLDFAST_DIR=holdfast-1; holdfast snapshot
    for node in n{7..11}; do power_off $node; done
    sleep 3; holdfast recover --dead 'n[7-11]' || true
    for second in {1..90}; do grep -q requeueing holdfast-1/launch.out || sleep 1; done
    holdfast status || true; cat holdfast-1/launch.out; echo WAITED; scancel 1""",
    {
        "member.py": MEMBER,
        "chassis.csv": "host,chassis\n" + "".join(f"n{n},c{n // 2}\n" for n in range(12)),
    },
    [
        "NodeName=n[8-11] NodeAddr=10.7.0.[18-21] CPUs=2 RealMemory=1000",
        "TopologyPlugin=topology/none",
        "SlurmdTimeout=300",
        "KillWait=1",
    ],
)
seen = output.split("WAITED")[0]
print("\n".join(line[:220] for line in seen.splitlines()))
if "WAITED" not in output or "as a member cannot restart" not in seen:
    give_up("no member lost its node")
verdict("requeueing the job" not in seen and "90 s after the loss, the job has not been requeued")
