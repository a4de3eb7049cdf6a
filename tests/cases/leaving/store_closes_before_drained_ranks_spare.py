"""After a drain, `launch` does not keep the store open for a spare whose program takes over 30 s to open it."""

# Needs: slurm.
# The rule: "its ranks restart on a spare; the store stays open for those that had not finished".
# The control cuts the node's power instead of draining it.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, socket, time
if os.environ["HOLDFAST_RESTARTS"] != "0": time.sleep(38)  # Reads its input.
with holdfast.open(retry_for=30) as store:
    open(f"ready-{store.rank}", "w").close()
    while not os.path.exists("end"):
        store.add(f"steps/{store.rank}"), time.sleep(0.1)
    print(f"rank {store.rank} FINISHED on {socket.gethostname()}", flush=True)
"""
output = play(
    f"""sbatch --nodes=6 job.sbatch --spares 1 --lost-after 3 $PYTHON model.py; await test -e ready-3
    {"power_off n3" if CONTROL else "holdfast drain --dir holdfast-1 n3 --force"}
    await grep -q 'restarting rank 3' slurm-1.out; touch end""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=100,
)
print("\n".join(line[:200] for line in output.splitlines() if not line.startswith(("  ", "Trace"))))
if "restarting rank 3 on n5" not in output or "rank 0 FINISHED" not in output:
    give_up("the rank was not moved, or the job did not end")
verdict(
    "rank 3 FINISHED" not in output
    and "the store closed while the spare started, and the job failed"
)
