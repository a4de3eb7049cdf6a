"""A drain that outlasts its command never moves its ranks to a spare."""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
with holdfast.open(retry_for=60) as store:
    for n in range(20): store.put(f"block/{store.rank}/{n}", bytes(256 << 10))
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while not os.path.exists("go"): time.sleep(0.1)
"""
output = play(
    f"""sbatch --nodes=7 job.sbatch --spares 1 "$PYTHON" rank.py; await test -e ready; sleep 3
    for n in n{{0..7}}; do ip netns exec $n tc qdisc add dev eth0 root tbf rate 20mbit burst 32k latency 100ms; done
    holdfast drain --dir holdfast-1 n3 --timeout {100 if CONTROL else 0.5} || true; sleep {5 if CONTROL else 45}
    holdfast status --dir holdfast-1 | head -5; touch go""",
    {"rank.py": RANK},
    timeout=120,
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("Exit", "SAFE", "DEG", "ranks", "drained", "holdfast:"))
    )
)
if "ExitCode" not in output or not (CONTROL or "go on handing over" in output):
    give_up(output)
verdict(
    "restarting rank 3" not in output and "rank 3 has left the job, and the spare is never used"
)
