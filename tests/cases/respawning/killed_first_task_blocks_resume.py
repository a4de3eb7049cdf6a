"""After a node's first task was killed, a job whose ranks all die never resumes, though a spare is idle."""

# Needs: slurm.
# Two tasks a node. The task of rank 4 is killed, and later all ranks crash. In the control it is not.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
with holdfast.open(retry_for=30) as store:
    if os.path.exists("crash"):
        print("RESUMED with", store.get("state").value, flush=True)
    else:
        store.barrier("all")
        open(f"ready-{store.rank}", "w").close()
        while not os.path.exists("crash"):
            if store.rank == 4 and os.path.exists("kill"): os.kill(os.getppid(), 9)
            time.sleep(0.01)
        os._exit(9)
"""
output = play(
    f"""HOLDFAST_TIMEOUT=40 HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=5 --ntasks-per-node=2 job.sbatch --spares 1 --respawn --lost-after 3 $PYTHON model.py
    await test -e ready-4; export HOLDFAST_DIR=holdfast-1
    holdfast put state saved; holdfast snapshot; sleep 2
    {"" if CONTROL else "touch kill;"} sleep 6; touch crash
    for second in $(seq 55); do job_has_ended || sleep 1; done
    squeue; scancel 1 || true""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=120,
)
print("\n".join(line[:300] for line in output.splitlines()))
if "load it with" not in output or "ended with code 9" not in output:
    give_up("the job was not saved, or its ranks did not die")
verdict("RESUMED with b'saved'" not in output and "with an idle spare, the job has not resumed")
