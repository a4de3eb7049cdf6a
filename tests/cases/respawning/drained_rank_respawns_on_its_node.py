"""With --respawn, a drained rank restarts on the drained node, shuts its spare out, and goes with the node."""

# Needs: slurm.
# A program sees Closed at its next call. If `launch` has moved it by then, the drain's note is gone,
# and the old node respawns it. Here the spare starts a little slower, as with a cold cache.
# In the control the rank exits before the move.

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import holdfast, os, socket, time
node = socket.gethostname()
if node == "n5": time.sleep(3)
with holdfast.open(retry_for=30) as store:
    open(f"ready-{{store.rank}}", "w").close()
    while not os.path.exists("end"):
        store.add(f"steps/{{store.rank}}")
        time.sleep(0.01)
        if node == "n3" and os.path.exists("long-step") and os.environ["HOLDFAST_RESTARTS"] == "0":
            time.sleep({0 if CONTROL else 2})
    print(f"rank {{store.rank}} FINISHED on {{node}}", flush=True)
"""
output = play(
    """sbatch --nodes=6 job.sbatch --spares 1 --respawn $PYTHON model.py
    await test -e ready-3; export HOLDFAST_DIR=holdfast-1
    touch long-step; holdfast drain n3 --force; sleep 20
    holdfast locate k; holdfast locate steps/3; power_off n3; sleep 3; touch end""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=120,
)
print("\n".join(line[:200] for line in output.splitlines() if not line.startswith(("  ", "Trace"))))
if "can be switched off" not in output or "rank 0 FINISHED" not in output:
    give_up("the node was not drained, or the job did not end")
verdict(
    "rank 3 FINISHED" not in output
    and "rank 3 rejoined on the drained node, and its work was never done"
)
