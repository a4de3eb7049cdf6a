"""A member whose node was cut off runs on beside its successor, and the job ends with its old state and code 0.

Six members of one node each keep their state in a key, as in the runbook's own case. One node loses the
network for 70 s, but not the file system. Its member starts again on the spare. When the node returns,
the old member is never ended. It writes for the rest of the job, over its successor's final state.
(A member that only uses checkpoints is stopped by Conflict. Nothing stops one that makes other writes.)

Promise: docs/slurm.md, and docs/slurm.md on a silent node: "If it returns, its old ranks are
killed".
Control: the node never returns.
Needs: root and Slurm.
"""

# Needs: slurm.

import re

from slurm import CONTROL, give_up, play, verdict

STEPS = 540  # The successor works until over 30 s after the node's return.
MEMBER = f"""
import os, pathlib, time, holdfast
key = "state/" + os.environ["HOLDFAST_MEMBER"]
with holdfast.attach(timeout=60, retry_for=120) as store:
    found = store.get(key)
    for step in range(int(found.value) + 1 if found else 1, {STEPS} + 1):
        store.put(key, b"%d" % step)
        if step == 10: pathlib.Path(key.replace("/", "-")).touch()
        time.sleep(0.2)
"""
output = play(
    f"""HOLDFAST_SNAPSHOT_DIR=saved sbatch --nodes=7 job.sbatch --members 6 --spares 1 --lost-after 5 \\
        "$PYTHON" member.py
    await test -e state-2; ip link set n2 down; sleep 70; {"" if CONTROL else "ip link set n2 up;"} sleep 30
    squeue --steps; await job_has_ended; echo "FINAL $(holdfast get --snapshot saved state/2)"
    """,
    {"member.py": MEMBER},
    ["SlurmdTimeout=300", "KillWait=1"],
)
print("\n".join(line[:200] for line in output.splitlines()))
final = re.search(r"^FINAL (\d+)", output, re.M)
if not final or "restarting member 2" not in output:
    give_up("the member was not restarted, or the job did not end")
verdict(
    "ExitCode=0:0" in output
    and int(final[1]) != STEPS
    and f"the job succeeded, and its last snapshot has step {final[1]} of {STEPS} of member 2"
)
