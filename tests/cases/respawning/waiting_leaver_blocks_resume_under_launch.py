"""Under `launch --respawn`, a job does not resume while ranks that have left wait for the others."""

# Needs: slurm.
# Rank 0 leaves before the snapshot. Rank 3 leaves after it, so it must run again. In the control
# they do not wait, and so both run again.

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import holdfast, os, sys, time
def wait(name):
    while not os.path.exists(name): time.sleep(0.05)
store = holdfast.open(retry_for=20)
rank = store.rank
if rank in (0, 3):
    if rank == 3: wait("saved")
    store.put(f"work/{{rank}}", b"done"); store.leave(); open(f"left{{rank}}", "w").close()
    if {not CONTROL}: wait("resumed")
    sys.exit(print("ENDED", rank))
if os.environ["HOLDFAST_RESTARTS"] == "0": wait("crash"); os._exit(9)
open("resumed", "w").close()
while not (store.get("work/0") and store.get("work/3")): time.sleep(0.05)
print("HAS ALL", flush=True); store.close()
"""
output = play(
    """HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=4 --ntasks-per-node=2 job.sbatch --respawn $PYTHON model.py; await test -e left0
    holdfast snapshot --dir holdfast-1; touch saved; await test -e left3; touch crash
    end=$((SECONDS + 40)); await eval 'job_has_ended || ((SECONDS > end))'; scancel 1 || true""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=120,
)
print(output)
if "ended with code 9" not in output:
    give_up("the ranks did not die")
found = [output.count(words) for words in ("HAS ALL", "ENDED 0", "ENDED 3", "ExitCode=0:0")]
verdict(found != [6, 2 if CONTROL else 1, 2, 1] and f"the job did not resume and finish: {found}")
