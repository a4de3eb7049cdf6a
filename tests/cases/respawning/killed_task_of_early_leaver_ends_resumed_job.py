"""A resumed job is ended with code 137 while a rank still works, if that had ended before its task was killed."""

# Needs: slurm.
# Rank 5 leaves early, and its task is then killed. All ranks crash, and the store resumes. Rank 5 writes the
# results after `close`. In the control the task is not killed.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
store = holdfast.open(retry_for=30)
rank = store.rank
if os.path.exists("crash"):
    print("RESUMED", rank, flush=True)
    store.close()
    if rank == 5: time.sleep(8); print("RESULTS WRITTEN", flush=True)
elif rank == 5:
    store.leave()
    open("task", "w").write(f"{os.getppid()}")
    if KILL: os.system(f"(sleep 2; kill -9 {os.getppid()}) &")
else:
    while not os.path.exists("crash"): time.sleep(0.01)
    os._exit(9)
"""
output = play(
    """HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=4 --ntasks-per-node=2 job.sbatch --respawn $PYTHON model.py
    await test -e task; holdfast snapshot --dir holdfast-1; sleep 5; touch crash""",
    {"model.py": f"KILL = {not CONTROL}" + MODEL},
    ["KillWait=1"],
    timeout=90,
)
print("\n".join(line[:250] for line in output.splitlines()))
if output.count("RESUMED") < 8:
    give_up("the job did not resume")
verdict(
    ("RESULTS WRITTEN" not in output or "ExitCode=0:0" not in output)
    and "the job was ended under rank 5"
)
