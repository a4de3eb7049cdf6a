"""Under `launch --respawn`, a job one of whose ranks has left cannot resume when the others die."""

# Needs: slurm.
# Rank 3 is the second of its node. In the control it stays, and dies with the others.

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import holdfast, os, sys, time
store = holdfast.open(retry_for=20)
if os.environ["HOLDFAST_RESTARTS"] != "0":
    print("RESUMED", store.get("state").value, flush=True)
    sys.exit(store.close())
if store.rank == 3:
    if {not CONTROL}: store.leave()
    open("left", "w").close()
    if {not CONTROL}: sys.exit()
while not os.path.exists("crash"): time.sleep(0.05)
os._exit(9)
"""
output = play(
    """HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=4 --ntasks-per-node=2 job.sbatch --respawn $PYTHON model.py; await test -e left
    export HOLDFAST_DIR=holdfast-1; holdfast put state saved; holdfast snapshot; touch crash
    end=$((SECONDS + 40)); await eval 'job_has_ended || ((SECONDS > end))'; scancel 1 || true""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=110,
)
print(output)
if "ended with code 9" not in output:
    give_up("the ranks did not die")
has_resumed = output.count("RESUMED b'saved'") == 8 and "ExitCode=0:0" in output
verdict(not has_resumed and "40 s after its ranks died, the job has not resumed and finished")
