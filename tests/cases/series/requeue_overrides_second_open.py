"""After a requeue, every open of the run loads the requeue's snapshot, also a later
open(restore=...) that names a newer one.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
run = int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(retry_for=30) as store:  # The spin-up.
    if store.rank == 0:
        store.put("state", b"half spun up")
        open(f"run-{run}", "w").close()
    while not os.path.exists("go"): time.sleep(0.05)
    if store.rank == 0:
        store.put("state", b"spun up")
        store.snapshot("spun").wait()
with holdfast.open(restore="spun", retry_for=30) as store:  # The model.
    if store.rank == 0: print("the model starts from", store.get("state").value, flush=True)
"""
SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
exec holdfast launch --requeue "$PYTHON" model.py
"""
REQUEUE = "requeue_unsaved; release_requeued; await test -e run-1"
output = play(
    f"""export HOLDFAST_SNAPSHOT_EVERY=1800
    sbatch --nodes=3 job.sbatch; await test -e run-0; holdfast snapshot --dir holdfast-1
    {"" if CONTROL else REQUEUE}
    touch go""",
    {"job.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
)
print(output)
if "the model starts from" not in output:
    give_up("the second open failed")
verdict(
    "from b'spun up'" not in output
    and "the second open loaded the requeue's old snapshot, not the one that it named"
)
