"""`launch` exits with 0 though its store ended unsaved, as the record and the marks are gone.

The ranks of two nodes end without `close`, once behind a wrapper that hides the launch's variables.
A third launch closes its store, and must succeed though it also removes the snapshot.
In the control nothing is removed.
"""

# Needs: slurm.

import re

from slurm import CONTROL, give_up, play, verdict

REMOVE = "rm -rf $HOLDFAST_DIR/holdfast.job $HOLDFAST_DIR/holdfast.marks $HOLDFAST_SNAPSHOT_DIR"
RANK = f"""set -e
[ $1 != hidden ] || unset ${{!HOLDFAST_LAUNCH_@}}
$PYTHON -c "import holdfast, os, time; store = holdfast.open(); $2; os._exit(0)"
touch $1.$HOLDFAST_RANK
until ls $1.0 $1.1 >/dev/null 2>&1; do sleep 0.1; done
{"" if CONTROL else REMOVE}
echo RANK ENDS
"""
JOB = """#!/bin/bash
try() {
  HOLDFAST_DIR=$PWD/job-$1 HOLDFAST_SNAPSHOT_DIR=$PWD/saved-$1 holdfast launch bash rank.sh "$@"
  echo LAUNCH EXITS WITH $?
}
try plain 'time.sleep(1)'
try hidden 'time.sleep(1)'
try closes 'store.close()'
"""
output = play(
    "sbatch --nodes=2 --ntasks-per-node=1 own.sbatch; await job_has_ended",
    {"rank.sh": RANK, "own.sbatch": JOB},
)
print("\n".join(line[:200] for line in output.splitlines()))
codes = re.findall(r"LAUNCH EXITS WITH (\d+)", output)
if output.count("RANK ENDS") != 6 or len(codes) != 3:
    give_up("the ranks or the launches did not come to their end")
verdict(codes != ["1", "1", "0"] and f"the launches exit with {codes}")
