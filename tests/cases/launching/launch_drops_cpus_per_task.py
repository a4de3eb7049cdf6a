"""Slurm 22.05's srun does not inherit --cpus-per-task, and `launch` does not pass it on."""

# Needs: slurm.
# This cluster binds no tasks, so the case reads the options that srun reports. In the control the user
# exports the variable by which srun gets the option.

import re

from slurm import CONTROL, give_up, play, verdict

SRUN = """#!/bin/bash
exec "$REAL_SRUN" --verbose "$@" 2> >(grep --line-buffered -E 'cpus-per-task|job-name' >"asked.$(hostname).$$")
"""
SCRIPT = f"""#!/bin/bash
export REAL_SRUN=$(type -P srun) PATH=$PWD:$PATH {"SRUN_CPUS_PER_TASK=2" if CONTROL else ""}
chmod +x srun
holdfast launch $PYTHON -c 'import holdfast; holdfast.open().close()'
for file in asked.*; do echo STEP $(cat $file); rm $file; done
holdfast launch --members 1 true
for file in $(grep -l member asked.*); do echo STEP $(cat $file); done
"""
options = "--nodes=3 --ntasks-per-node=1 --cpus-per-task=2"
output = play(f"sbatch {options} job.sh", {"job.sh": SCRIPT, "srun": SRUN}, timeout=60)
print(output)
steps = re.findall("^STEP .*job-name.*", output, re.MULTILINE)
if len(steps) != 2 or "ExitCode=0:0" not in output:
    give_up("the steps did not run")
verdict(
    any("cpus-per-task : 2" not in step for step in steps) and "a step had one processor a task"
)
