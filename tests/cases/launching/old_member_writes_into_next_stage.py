"""A member that was replaced in one stage writes into the next stage's store, and the job succeeds with its old state.

Each member is a script that computes for long, and then stores its state. One node is cut off for 70 s
while its member computes. The member is restarted on the spare, and that stage ends. The next carries on
from its snapshot. The old member is never killed, and the new store did not know that it was replaced.

Promise: docs/slurm.md: "If the old processes return, their calls end with `Closed`."
Control: the node never returns.
"""

# Needs: slurm.

import re

from slurm import CONTROL, give_up, play, verdict

MEMBER = """set -e
touch $1-$HOLDFAST_MEMBER
if [ $1 = forecast ] || [ $HOLDFAST_MEMBER/$HOLDFAST_RESTARTS = 2/0 ]; then
  until [ -e $1-computed ]; do sleep 0.1; done
fi
holdfast put state/$HOLDFAST_MEMBER $1
if [ $1 = forecast ]; then until [ -e end ]; do sleep 0.1; done; fi
"""
SCRIPT = """#!/bin/bash -e
export HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_RESTORE=$PWD/saved
for stage in spinup forecast; do
  holdfast launch --stage $stage --members 6 --spares 1 --lost-after 5 bash member.sh $stage
done
"""
output = play(
    f"""sbatch --nodes=7 --no-kill stages.sbatch; touch forecast-computed
    await test -e spinup-2; await holdfast status --dir holdfast-1 >/dev/null
    ip link set n2 down; sleep 70; {"" if CONTROL else "ip link set n2 up;"} sleep 10
    touch spinup-computed; sleep 6; touch end
    await job_has_ended; echo "FINAL $(holdfast get --snapshot saved state/2)"
    """,
    {"member.sh": MEMBER, "stages.sbatch": SCRIPT},
    ["SlurmdTimeout=300", "KillWait=1"],
)
print("\n".join(line[:200] for line in output.splitlines()))
final = re.search(r"^FINAL (\w+)", output, re.M)
if not final or "restarting member 2" not in output:
    give_up("the member was not restarted, or the job did not end")
verdict(
    "ExitCode=0:0" in output
    and final[1] != "forecast"
    and f"the job succeeded, and member 2's last state is that of the stage {final[1]}"
)
