"""Once a node is lost or drained with no spare, a job whose ranks all die never resumes or requeues."""

# Needs: slurm.
# The runbook lets such a job go on with fewer ranks. The restarts then wait in `open` for the rank
# that `launch` knows it will never start: four times HOLDFAST_TIMEOUT, 20 minutes by default. Then
# the job fails, with a whole snapshot and --requeue. The control has a spare.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
run = int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(retry_for=30) as store:
    if run > 0 or os.path.exists("crash"):
        print("RESUMED with", store.get("state").value, flush=True)
    else:
        open(f"ready-{store.rank}-{os.environ['HOLDFAST_RESTARTS']}", "w").close()
        while not os.path.exists("crash"): store.rank == 5 and store.get("state"), time.sleep(0.05)
        os.abort()
"""
output = play(
    f"""ulimit -c 0; export HOLDFAST_TIMEOUT=15
    HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes={7 if CONTROL else 6} job.sbatch --spares {int(CONTROL)} --respawn --requeue $PYTHON model.py
    await test -e ready-5-0; export HOLDFAST_DIR=holdfast-1
    holdfast put state saved; holdfast drain n5; holdfast snapshot
    {"await test -e ready-5-1" if CONTROL else "await grep -q 'no spare is ready' slurm-1.out"}
    touch crash
    until is_requeued || [[ -z $(squeue --noheader) ]]; do sleep 0.2; done
    if is_requeued; then release_requeued; fi""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=150,
)
print("\n".join(line[:200] for line in output.splitlines() if not line.startswith((" ", "Trace"))))
if "load it with" not in output or "drained 1 rank" not in output:
    give_up("the job was not drained and saved")
verdict(
    "RESUMED with b'saved'" not in output
    and "the job neither resumed from its snapshot nor was requeued"
)
