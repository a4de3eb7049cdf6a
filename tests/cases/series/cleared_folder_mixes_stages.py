"""If the list of stages is gone at a requeue, a stage resumes from another stage's snapshot."""

# Needs: slurm.
# The script clears the folders of earlier runs, but keeps the series. The control clears nothing.
# The second stage runs as in a container that is not given `launch`'s own variables.

from slurm import CONTROL, give_up, play, verdict
from staged import MODEL

SCRIPT = f"""#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
{"" if CONTROL else "rm -rf holdfast-*"}
export HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_SNAPSHOT_EVERY=1800
holdfast launch --requeue --stage land "$PYTHON" model.py land
holdfast launch --requeue --stage sea bash wrapper.sh "$PYTHON" model.py sea lasts || exit
holdfast launch --requeue --stage ice "$PYTHON" model.py ice
"""
output = play(
    """sbatch --nodes=3 my.sbatch; await test -e sea-0; holdfast snapshot --dir holdfast-1
    requeue_unsaved; release_requeued""",
    {
        "my.sbatch": SCRIPT,
        "model.py": MODEL,
        "wrapper.sh": 'unset ${!HOLDFAST_LAUNCH_*}; exec "$@"',
    },
    ["KillWait=1"],
)
print(output)
if "RUN 1 ice finds" not in output:
    give_up("the stages did not run again")
wanted = ("land finds b'land'", "sea finds b'sea'", "ice finds None")
verdict(any(f"RUN 1 {line}" not in output for line in wanted) and "a stage got another's data")
