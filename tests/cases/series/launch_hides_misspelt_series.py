"""`launch` sets a default series in place of a misspelt one, which is then not refused."""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

SCRIPT = f"""#!/bin/bash
export HOLDFAST_SNAPSHOT_DIRECTORY=$PWD/saved {"" if CONTROL else "HOLDFAST_SNAPSHOT_EVERY=1800"}
holdfast launch "$PYTHON" -c "import holdfast; holdfast.open().close()"; echo "EXIT $?"
"""
output = play("sbatch --nodes=3 --no-kill job.sbatch", {"job.sbatch": SCRIPT})
print(output)
if "EXIT" not in output:
    give_up("the job did not end")
verdict("is no setting" not in output and "the job ran, and did not save where it was meant to")
