"""With --cpus-per-task=1, the step of `launch` lacks the node's other core, which is the spare one.

Or its task stays beside the rank, or a malformed HOLDFAST_CORES gets as far as srun.
"""

# Needs: slurm.

import os

from slurm import give_up, play, verdict

*OTHERS, SPARE = sorted(os.sched_getaffinity(0))
if not OTHERS:
    give_up("it needs two cores")
RANK = """import os
print("RANK HAS", sorted(os.sched_getaffinity(0)), "TASK HAS", *os.sched_getaffinity(os.getppid()))
print("STEP HAS", os.environ["SLURM_CPUS_ON_NODE"])
"""
JOB = f"""#!/bin/bash
HOLDFAST_CORES=2-1 holdfast launch echo STARTED
HOLDFAST_CORES={SPARE} holdfast launch $PYTHON rank.py
"""
output = play(
    "sbatch --nodes=1 --exclusive --ntasks-per-node=1 --cpus-per-task=1 own.sbatch; "
    "await job_has_ended",
    {"rank.py": RANK, "own.sbatch": JOB},
)
print(output)
wanted = [f"RANK HAS {OTHERS} TASK HAS {SPARE}\n", "STEP HAS 2", "lower end of each range"]
missing = [text for text in wanted if text not in output]
verdict("STARTED" in output and "a malformed list is accepted" or missing and f"no {missing}")
