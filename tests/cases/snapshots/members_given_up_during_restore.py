"""Members are given up while their store still loads its snapshot."""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import os, pathlib, time, holdfast
run = os.environ.get("SLURM_RESTART_COUNT", "0")
with holdfast.attach(retry_for=5) as store:  # Enough for a failover, which takes about 0.3 s.
    if run == "0":
        for n in range(50): store.put(f"block/{os.environ['HOLDFAST_MEMBER']}/{n}", bytes(256 << 10))
        if store.add("ready") == 6: pathlib.Path("ready").touch()
        time.sleep(300)
    print("RESUMED", store.get("ready") is not None, flush=True)
"""
slow = "for n in n{0..7}; do ip netns exec $n tc qdisc add dev eth0 root tbf rate 4mbit burst 32k latency 100ms; done"
fast = "for n in n{0..7}; do ip netns exec $n tc qdisc del dev eth0 root; done"
output = play(
    f"""sbatch --nodes=6 job.sbatch --members 6 --requeue "$PYTHON" model.py; await test -e ready
    holdfast snapshot --dir holdfast-1; scontrol requeue 1; await is_requeued; {"true" if CONTROL else slow}
    release_requeued; await grep -qs 'resuming' holdfast-1.1/launch.out; sleep 5
    holdfast status --dir holdfast-1.1 | head -1 || true; holdfast get --dir holdfast-1.1 ready || true
    for _ in $(seq 60); do grep -q 'giving it up' holdfast-1.1/launch.out || job_has_ended || sleep 1; done
    {"true" if CONTROL else fast}""",
    {"model.py": MODEL},
    timeout=170,
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("Exit", "RESUMED", "TIMED", "SAFE", "DEG", "UNAV", "holdfast:"))
        and "restarting it" not in line
    )
)
if "resuming from" not in output or "ExitCode" not in output:
    give_up(output)
if "giving it up" in output:
    verdict("members were given up while their store was still loading")
verdict("RESUMED True" not in output and "no member resumed")
