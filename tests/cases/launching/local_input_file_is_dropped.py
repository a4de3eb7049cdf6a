"""If the input of `launch` is a file on the batch node's own disk, other nodes' ranks silently get none."""

# Needs: slurm.
# Each node has its own mounts, so `local` stands for its /tmp. In the control the folder is shared.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import sys, holdfast
with holdfast.open(): print("READ", repr(sys.stdin.read()), flush=True)
"""
SCRIPT = f"""#!/bin/bash
mkdir local; {"" if CONTROL else "mount -t tmpfs none local"}
echo steps=5 >local/input.nml
holdfast launch $PYTHON rank.py <local/input.nml
"""
output = play("sbatch --nodes=4 job.sh", {"job.sh": SCRIPT, "rank.py": RANK}, timeout=60)
print(output)
if "READ 'steps=5" not in output:
    give_up("the program did not run")
verdict("READ ''" in output and "ExitCode=0:0" in output and "ranks got an empty input")
