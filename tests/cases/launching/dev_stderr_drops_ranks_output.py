"""Under `launch`, a rank's `echo > /dev/stderr` empties its file, and later lines are not relayed."""

# Needs: slurm.
# The control starts the same program with srun.

from slurm import CONTROL, give_up, play, verdict

RANK = """
seq 100; sleep 2
echo "a warning" > /dev/stderr
"$PYTHON" -c 'import holdfast; holdfast.open().close()'
echo "RESULT $SLURM_PROCID"
"""
SCRIPT = f"""#!/bin/bash
export HOLDFAST_DIR=$PWD/meet
{"srun" if CONTROL else "holdfast launch"} bash rank.sh
"""
output = play("sbatch --nodes=3 one.sbatch", {"one.sbatch": SCRIPT, "rank.sh": RANK})
print("\n".join(line for line in output.splitlines() if not line.isdigit()))
if "ExitCode=0:0" not in output:
    give_up("the job failed")
verdict(output.count("RESULT") < 3 and "the job's output lacks the ranks' results")
