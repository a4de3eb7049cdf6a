"""A requeued launch refuses a broken snapshot, but starts empty, unasked, when its script tries again.

The script has removed that snapshot by then. The control gives consent, and must start empty and say so.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import os, pathlib, time, holdfast
with holdfast.open() as store:
    if "SLURM_RESTART_COUNT" in os.environ:
        print("FINDS", (item := store.get("state")) and item.value, flush=True)
    else:
        store.put("state", b"saved")
        pathlib.Path("ready").touch()
        time.sleep(100)
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --nodes=1 --requeue --open-mode=append
launch() {{ {"HOLDFAST_SNAPSHOT_EVERY=1800" if CONTROL else ""} holdfast launch --stage model $PYTHON model.py; }}
launch || {{ rm -r holdfast-1/snapshots/snapshot-000001; launch; }}
"""
output = play(
    """sbatch retry.sbatch; await test -e ready; holdfast snapshot --dir holdfast-1
    rm holdfast-1/snapshots/snapshot-000001/origin; requeue_unsaved; release_requeued""",
    {"model.py": MODEL, "retry.sbatch": SCRIPT},
    ["AuthInfo=cred_expire=10"],
)
print(output)
if "Restarts=1" not in output:
    give_up("the job was not requeued")
if 'snapshot-000001", is not whole' not in output:
    verdict("the first try passed over the broken snapshot")
if CONTROL:
    has_said_so = "FINDS None" in output and "are missing" in output
    verdict(not has_said_so and "the job did not start over and say what is missing")
if "FINDS" in output:
    verdict("the requeued job started empty")
is_refused = "has no snapshot" in output and "ExitCode=1:0" in output
verdict(not is_refused and "the job did not fail and say why")
