"""Under `launch --respawn`, restarts are given up while they wait for a rank that has left and runs on."""

# Needs: slurm.
# Rank 0 ends only once another rank has been restarted five times. In the control it ends at once.
# The mark of its leave is lost, as on a full disk, so it gets no stand-in.

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import holdfast, os, pathlib, sys, time
restarts = os.environ["HOLDFAST_RESTARTS"]
open("life" + restarts, "w").close()
store = holdfast.open(retry_for=20, timeout=30 if restarts == "0" or os.path.exists("ended") else 1.5)
if restarts != "0":
    print("RESUMED", store.get("state").value, flush=True)
    sys.exit(store.close())
if store.rank == 0:
    store.leave()
    pathlib.Path("holdfast-1/holdfast.marks/left.0").unlink(missing_ok=True)
    open("left", "w").close()
    while {not CONTROL} and not os.path.exists("life5"): time.sleep(0.05)
    sys.exit(open("ended", "w").close())
while not os.path.exists("crash"): time.sleep(0.05)
os._exit(9)
"""
output = play(
    """HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=4 --ntasks-per-node=2 job.sbatch --respawn $PYTHON model.py; await test -e left
    export HOLDFAST_DIR=holdfast-1; holdfast put state saved; holdfast snapshot; touch crash
    end=$((SECONDS + 50)); await eval 'job_has_ended || ((SECONDS > end))'; scancel 1 || true""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=120,
)
print(output)
if "ended with code 9" not in output:
    give_up("the ranks did not die")
has_resumed = output.count("RESUMED b'saved'") == 8 and "ExitCode=0:0" in output
verdict(not has_resumed and "50 s after its ranks died, the job has not resumed and finished")
