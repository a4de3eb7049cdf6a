"""`launch` exits with 0 though its store ended unsaved, as another job's record has taken its place.

The rank ends without `close`. Before its task ends, the record is removed, and a job that has none
of the launch's variables runs in the directory and closes well. In the control none of that follows.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

OTHER = """rm $HOLDFAST_DIR/holdfast.job
env -i PATH=$PATH PYTHONPATH=$PYTHONPATH holdfast run --nodes 1 --dir $HOLDFAST_DIR -- \\
  $PYTHON -Bc 'import holdfast; holdfast.open().close()'
"""
RANK = f"""set -e
$PYTHON -c 'import holdfast, os; store = holdfast.open(); store.put("key", b"first"); os._exit(0)'
{"" if CONTROL else OTHER}
echo RANK ENDS
"""
JOB = """#!/bin/bash
HOLDFAST_SNAPSHOT_DIR=$PWD/saved holdfast launch bash rank.sh
echo LAUNCH EXITS WITH $?
"""
output = play(
    "sbatch --nodes=1 --ntasks-per-node=1 own.sbatch; await job_has_ended",
    {"rank.sh": RANK, "own.sbatch": JOB},
)
print("\n".join(line[:200] for line in output.splitlines()))
if "RANK ENDS" not in output or "LAUNCH EXITS" not in output:
    give_up("the rank or the launch did not come to its end")
verdict("LAUNCH EXITS WITH 0" in output and "`launch` exits with 0, and its store is not saved")
