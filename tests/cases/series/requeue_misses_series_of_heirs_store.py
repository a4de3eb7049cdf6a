"""A requeue starts empty if rank 0 had died in `open`, as only it told `launch` of the series."""

# Needs: slurm.
# In the control rank 0 dies just after `open`.

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import holdfast, os, threading, time
run, rank = int(os.environ.get("SLURM_RESTART_COUNT", 0)), int(os.environ["HOLDFAST_RANK"])
die = lambda: os.kill(os.getpid(), 9)
if (run, rank) == (0, 5): time.sleep(6)
if (run, rank) == (0, 0) and not {CONTROL}: threading.Timer(4, die).start()
with holdfast.open(retry_for=30) as store:
    if (run, rank) == (0, 0): die()
    if rank == 1:
        found = store.get("state")
        print(f"after {{run}} requeues the state is {{found and found.value}}", flush=True)
        if run == 0: store.put("state", b"a day of work")
        open(f"run-{{run}}", "w").close()
    while run == 0: time.sleep(0.05)
"""
WRAPPER = 'export HOLDFAST_SNAPSHOT_DIR=$PWD/results\nexec "$PYTHON" model.py\n'
SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
exec holdfast launch --requeue bash model.sh
"""
output = play(
    """export HOLDFAST_SNAPSHOT_EVERY=1800
    sbatch --nodes=6 job.sbatch; await test -e run-0
    holdfast snapshot --dir holdfast-1
    requeue_unsaved; release_requeued; await test -e run-1""",
    {"job.sbatch": SCRIPT, "model.py": MODEL, "model.sh": WRAPPER},
    ["KillWait=1"],
)
print(output)
if "after 1 requeues" not in output:
    give_up("the job was not requeued")
verdict(
    "after 1 requeues the state is None" in output
    and "the requeued job started empty, though it had been saved"
)
