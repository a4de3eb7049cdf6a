"""A requeued job starts empty if its script names a new folder in each run and passes it on."""

# Needs: slurm.
# The control names the same new folders, but leaves them out of the program's arguments.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
run = int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        found = store.get("state")
        print(f"RUN {run} finds {found and found.value}", flush=True)
        store.put("state", b"a day of work")
        open(f"ready-{run}", "w").close()
    while run == 0: time.sleep(0.05)
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
run=$PWD/run-${{SLURM_RESTART_COUNT:-0}}; mkdir $run
export HOLDFAST_DIR=$run/job
exec holdfast launch --requeue "$PYTHON" model.py {"" if CONTROL else "--output $run"}
"""
output = play(
    """export HOLDFAST_SNAPSHOT_EVERY=1800
    sbatch --nodes=3 my.sbatch; await test -e ready-0; holdfast snapshot --dir run-0/job
    requeue_unsaved; release_requeued; await test -e ready-1""",
    {"my.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
    timeout=60,
)
print(output)
if "RUN 1 finds" not in output or "load it with" not in output:
    give_up("the job was not saved, or did not run again")
verdict("RUN 1 finds None" in output and "the job was saved, and its next run started empty")
