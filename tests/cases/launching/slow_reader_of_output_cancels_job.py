"""`holdfast launch ... | slow reader` is taken for lost, and its healthy job is cancelled."""

# Needs: slurm.
# The script pipes the ranks' results to a program that needs 20 s to load before it reads.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import holdfast
with holdfast.open() as store:
    rank = store.rank
for line in range(5000): print("RESULT", rank, line)
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --nodes=4 --no-kill
holdfast launch "$PYTHON" rank.py | {{ sleep {0 if CONTROL else 20}; echo "READ $(grep -c RESULT)"; }}
echo SCRIPT WENT ON
"""
output = play(
    """sbatch pipe.sbatch; await job_has_ended; holdfast events --dir holdfast-1
    scontrol show job | grep -o 'JobState=[A-Z]*'""",
    {"rank.py": RANK, "pipe.sbatch": SCRIPT},
    timeout=90,
)
print(output)
if "ExitCode" not in output:
    give_up("the job did not end")
verdict(
    ("READ 20000" not in output or "SCRIPT WENT ON" not in output)
    and "a job with no fault was cancelled, and the rest of its script never ran"
)
