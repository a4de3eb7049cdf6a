"""A call by a process of an earlier stage's member shuts out the next stage's, if it had been restarted more often.

The member of the first stage fails once, and then leaves its variables in a file. Commands with those
stand for its processes that were never killed. One reads a key, and another stops the servers.

Promise: docs/slurm.md: only a member's old processes get `Closed`.
Control: the earlier stage leaves no process behind.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

SPINUP = "[ $HOLDFAST_RESTARTS != 0 ] && export -p | grep -E ' (HOLDFAST_|SLURM_JOB_ID)' >old.env"
OLD = """. ./old.env
holdfast get state || true
holdfast serve --stop || true
"""
FORECAST = f"""set -e
touch forecast-$HOLDFAST_RESTARTS
{"" if CONTROL else "bash old.sh"}
holdfast put state forecast
"""
SCRIPT = """#!/bin/bash -e
for stage in spinup forecast; do
  holdfast launch --stage $stage --members 1 bash $stage.sh
done
"""
output = play(
    "sbatch --nodes=1 stages.sbatch; await job_has_ended; echo RAN forecast-*",
    {"spinup.sh": SPINUP, "old.sh": OLD, "forecast.sh": FORECAST, "stages.sbatch": SCRIPT},
)
print("\n".join(line[:200] for line in output.splitlines()))
if "RAN forecast-0" not in output:
    give_up("the second stage did not start")
verdict(
    ("forecast-1" in output or "ExitCode=0:0" not in output)
    and "the second stage's healthy member failed"
)
