"""With `--members`, a healthy member is killed and given up if a task ends without reading the input of `launch`."""

# Needs: slurm.
# The program reads no input. Its first task takes 2 s longer than its second, as if to write results.
# In the control, `launch` has no input.

import os

from slurm import CONTROL, give_up, play, verdict

BYTES = int(os.environ.get("INPUT_BYTES", 10_000_000))
RANK = """
import os, time, holdfast
with holdfast.attach():
    print("BEGAN", flush=True)
    time.sleep(1)
    if os.environ["SLURM_PROCID"] == "0":
        time.sleep(2)
        print("RESULTS", flush=True)
"""
SCRIPT = f"""#!/bin/bash
head -c {BYTES} /dev/zero >input
holdfast launch --members 4 $PYTHON rank.py <{"/dev/null" if CONTROL else "input"}
"""
output = play("sbatch --nodes=8 job.sh", {"job.sh": SCRIPT, "rank.py": RANK}, timeout=90)
print(output)
if "BEGAN" not in output:
    give_up("the program did not run")
is_sound = output.count("RESULTS") == 4 and "ExitCode=0:0" in output and "failed with" not in output
verdict(not is_sound and "healthy members were killed")
