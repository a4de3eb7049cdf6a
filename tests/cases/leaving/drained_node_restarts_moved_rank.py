"""When a store resumes, a drained node starts a rank that has moved to a spare, and the job never ends."""

# Needs: slurm.
# Rank 3 moves to the spare and ends there. Then all others crash, while the spare's task is paused, so
# that the drained node is first. In the control it does not move.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, subprocess, time
def wait(name):
    while not os.path.exists(name): time.sleep(0.01)
with holdfast.open(retry_for=30) as store:
    if os.path.exists("crash"):
        print("RESUMED on", os.environ["SLURMD_NODENAME"], flush=True)
    else:
        if store.add("ready") == store.size: open("ready", "w").close()
        if store.rank == 3:
            wait("leave")
            if os.environ["HOLDFAST_RESTARTS"] != "0":
                task = os.getppid()
                subprocess.Popen(f"until test -e crash; do sleep .1; done; kill -STOP {task}; sleep 8; kill -CONT {task}", shell=True)
            os._exit(0)
        wait("crash"); os._exit(9)
"""
MOVE = "holdfast drain n3; await grep -q 'restarting rank 3' holdfast-1/launch.out; sleep 3"
output = play(
    f"""HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=7 job.sbatch --spares 1 --respawn $PYTHON model.py
    await test -e ready; export HOLDFAST_DIR=holdfast-1; sleep 4
    {"" if CONTROL else MOVE}
    holdfast snapshot; touch leave; sleep 3; touch crash
    for second in $(seq 30); do job_has_ended || sleep 1; done
    job_has_ended || {{ echo HANGS; scancel 1; }}""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=90,
)
print(output)
if "ended with code 9" not in output:
    give_up("the ranks did not die")
nodes = sorted(line.split()[-1] for line in output.splitlines() if line.startswith("RESUMED"))
wanted = sorted(["n0", "n1", "n2", "n4", "n5", "n3" if CONTROL else "n6"])
verdict(("HANGS" in output or nodes != wanted) and f"the job hung, or resumed on {nodes}")
