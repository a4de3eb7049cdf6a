"""A job that ends with its batch node is not saved, if `squeue` takes seconds to say so.

In the control it answers at once.
"""

# Needs: slurm.

import shutil

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, time, holdfast
with holdfast.open(retry_for=30) as store:
    if "SLURM_RESTART_COUNT" not in os.environ: time.sleep(170)
    print("FINDS", (item := store.get("state")) and item.value, flush=True)
"""
SQUEUE = f"""#!/bin/sh
test -z "$SLURM_STEP_ID" || sleep {0 if CONTROL else 6}
exec {shutil.which("squeue")} "$@"
"""
output = play(
    """chmod +x squeue; PATH=$PWD:$PATH sbatch --nodes=6 job.sbatch "$PYTHON" rank.py
    await test -e holdfast-1/holdfast.job; sleep 3; holdfast put --dir holdfast-1 state kept
    scontrol update nodename=n0 state=down reason=dimm
    await eval 'squeue -h -o %T | grep -q PENDING'; release_requeued""",
    {"rank.py": RANK, "squeue": SQUEUE},
)
print(output)
if "FINDS" not in output:
    give_up("the job did not run again")
verdict("FINDS b'kept'" not in output and "the job ran again without its acknowledged write")
