"""A launch runs beside another of its job, though either may requeue or cancel the job under the other."""

# Needs: slurm.
# Each has its own HOLDFAST_DIR. In the control the second waits for the first.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import holdfast, os, sys, time
with holdfast.open() as store:
    print("RAN", sys.argv[1], flush=True)
    open("up", "w").close()
    while not os.path.exists("end"): time.sleep(0.05)
"""
SCRIPT = f"""#!/bin/bash
HOLDFAST_DIR=$PWD/first holdfast launch $PYTHON rank.py first &
until [ -e up ]; do sleep 0.1; done
{"touch end; wait" if CONTROL else ""}
HOLDFAST_DIR=$PWD/second timeout -s INT 15 holdfast launch $PYTHON rank.py second
echo SECOND EXITS $?; touch end; wait
"""
output = play("sbatch --nodes=3 job.sh", {"job.sh": SCRIPT, "rank.py": RANK}, timeout=60)
print(output)
if output.count("RAN first") != 3:
    give_up("the first launch did not run")
if CONTROL:
    verdict(output.count("RAN second") != 3 and "a launch in turn did not run")
is_refused = "another launch of this job" in output and "SECOND EXITS 1\n" in output
verdict(("RAN second" in output or not is_refused) and "the second launch was not refused")
