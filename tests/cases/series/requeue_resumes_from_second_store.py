"""After a requeue the job resumes from a scratch store that all of its ranks had opened elsewhere."""

# Needs: slurm.
# The scratch store has its own directory, but the job's size. In the control it has one rank.

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import holdfast, os, time
run = int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        found = store.get("state")
        print(f"RUN {{run}} finds {{found and found.value}}", flush=True)
        store.put("state", b"a day of work")
        open(f"stored-{{run}}", "w").close()
    while run == 0 and not os.path.exists("saved"): time.sleep(0.05)
    if run == 0 and not ({CONTROL} and store.rank):
        with holdfast.open(dir="scratch", rank=store.rank, size=1 if {CONTROL} else store.size) as scratch:
            scratch.put("state", b"scratch")
        if store.rank == 0: open("ready", "w").close()
    while run == 0: time.sleep(0.05)
"""
SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
export HOLDFAST_SNAPSHOT_EVERY=1800
exec holdfast launch "$PYTHON" model.py
"""
output = play(
    """sbatch --nodes=3 my.sbatch; await test -e stored-0; holdfast snapshot --dir holdfast-1; touch saved
    await test -e ready; scontrol requeue 1; release_requeued; await test -e stored-1""",
    {"my.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
    timeout=60,
)
print(output)
if "RUN 1 finds" not in output:
    give_up("the job did not run again")
verdict(
    "RUN 1 finds b'a day of work'" not in output
    and "the job resumed from the scratch store's snapshot"
)
