"""With `--members`, a member hangs if only its first task reads a large input of `launch`, as MPI programs do."""

# Needs: slurm.
# The other task waits for the first, as in a broadcast. In the control, the input is small.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, sys, time, holdfast
key = "read-" + os.environ["HOLDFAST_MEMBER"]
with holdfast.attach() as store:
    print("BEGAN", flush=True)
    if os.environ["SLURM_PROCID"] == "0":
        print("READ", len(sys.stdin.buffer.read()), flush=True)
        store.put(key, b"")
    while store.get(key) is None: time.sleep(0.1)
"""
SCRIPT = f"""#!/bin/bash
head -c {1000 if CONTROL else 15_000_000} /dev/zero >input
holdfast launch --members 2 $PYTHON rank.py <input
"""
output = play("sbatch --nodes=4 job.sh", {"job.sh": SCRIPT, "rank.py": RANK}, timeout=25)
print(output)
if "BEGAN" not in output:
    give_up("the program did not run")
verdict(output.count("READ") != 2 and "the first task never got to the end of its input")
