"""If `launch --members` has an input, each task runs ~/.bashrc, which overrides the script's variables."""

# Needs: slurm.
# The job is submitted with the variables that `ssh HOST sbatch job.sh` gives, and has a BASH_ENV. The control has no input.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import os
print("THREADS", os.environ["OMP_NUM_THREADS"], flush=True)
"""
SCRIPT = f"""#!/bin/bash
export OMP_NUM_THREADS=8 BASH_ENV=$HOME/.bashrc
exec holdfast launch --members 2 "$PYTHON" model.py {"" if CONTROL else "<namelist"}
"""
output = play(
    "env HOME=$PWD SHLVL=0 SSH_CLIENT='10.7.0.1 50000 22' sbatch --nodes=4 job.sh",
    {
        "job.sh": SCRIPT,
        "model.py": MODEL,
        "namelist": "&run /\n",
        ".bashrc": "export OMP_NUM_THREADS=1\n",
    },
    timeout=60,
)
print(output)
if "THREADS" not in output:
    give_up("no member ran")
verdict("THREADS 1" in output and "the members got the variable of ~/.bashrc, not the script's")
