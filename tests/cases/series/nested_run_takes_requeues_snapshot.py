"""A `holdfast run` that a rank starts before its `open` gets a requeued job's snapshot, and the job starts empty."""

# Needs: slurm.
# The control starts no such job.

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import holdfast, os, subprocess, sys, time
if os.environ["HOLDFAST_RANK"] == "0" and {not CONTROL}:
    side = [sys.executable, "-c", "import holdfast; holdfast.open().close()"]
    subprocess.run(["holdfast", "run", "--nodes", "2", "--dir", "side", "--", *side], check=True)
with holdfast.open(retry_for=30) as store:
    if "SLURM_RESTART_COUNT" not in os.environ:
        if store.rank == 0: store.put("state", b"half"); open("half", "w").close()
        time.sleep(100)
    if store.rank == 0: print("RESUMED with", "state" in store, flush=True); open("done", "w").close()
"""
output = play(
    """export HOLDFAST_SNAPSHOT_EVERY=1800
    sbatch --nodes=3 job.sbatch --requeue $PYTHON model.py; await test -e half; holdfast snapshot --dir holdfast-1
    requeue_unsaved; release_requeued; await test -e done; await job_has_ended""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=90,
)
print(output)
if "RESUMED with" not in output:
    give_up("the job did not run again")
verdict("RESUMED with True" not in output and "the requeued job has started empty")
