"""After a requeue, the job's store resumes from the snapshot of a rank's private store."""

# Needs: slurm.
# Only HOLDFAST_SNAPSHOT_EVERY is set; `launch` chooses the series. The control opens no such store.

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import holdfast, os, time
run = int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        print(f"RUN {{run}} finds", [store.get(key) is not None for key in ("state", "scratch")], flush=True)
        store.put("state", b"a day of work")
        open(f"ready-{{run}}", "w").close()
        while not os.path.exists("saved"): time.sleep(0.05)
        if run == 0 and not {CONTROL}:
            with holdfast.open(dir="private", rank=0, size=1) as private: private.put("scratch", b"1")
        open("worked", "w").close()
    while run == 0: time.sleep(0.05)
"""
output = play(
    """HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=3 job.sbatch "$PYTHON" model.py
    await test -e ready-0; holdfast snapshot --dir holdfast-1; touch saved; await test -e worked
    scontrol requeue 1; release_requeued; await test -e ready-1""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=60,
)
print(output)
if "RUN 1 finds" not in output:
    give_up("the job did not run again")
verdict(
    "RUN 1 finds [True, False]" not in output
    and "the job resumed with the private store's keys, and without its own"
)
