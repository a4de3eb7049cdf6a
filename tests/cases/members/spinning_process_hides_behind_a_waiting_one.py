"""One process of a member loops for ever, and is never found, as another waits for a key that needs it.

It does so again after its first restart, before it has saved anything. Beside it run two sound members,
in which one process waits and the other is idle, as in a broadcast. In the control nothing loops.
"""

# Needs: slurm.

from guide_under_slurm import members_in
from slurm import CONTROL, give_up, play, verdict

MEMBER = f"""
import os, time, holdfast
member, task, restarts = (
    int(os.environ[name]) for name in ("HOLDFAST_MEMBER", "SLURM_PROCID", "HOLDFAST_RESTARTS"))
with holdfast.attach(retry_for=30) as store:
    parts = 1 if member == 2 else 2  # The last gathers its state, and one process saves it.
    saved = store.checkpoints(f"model/{{member}}", parts=parts)
    for step in range((saved.resume_member() or 0) + 1, 3):
        while (member, task, step) == (0, 1, 2) and restarts < {0 if CONTROL else 2}: time.sleep(1)
        if task < parts: saved.put(step, task, b"state")
    if (member, task) == (0, 1): store.put("analysis", b"")
    if task == 0: store.wait("analysis", timeout=None), open(f"broadcast-{{member}}", "w").close()
    while not os.path.exists(f"broadcast-{{member}}"): time.sleep(0.1)
"""
output = play(
    """sbatch --nodes=6 --ntasks-per-node=1 --wrap 'exec holdfast launch --hung-after 5 --members 3 "$PYTHON" member.py'""",
    {"member.py": MEMBER},
    timeout=90,
)
print(output)
if "Submitted" not in output:
    give_up("the job did not start")
verdict(
    ("ExitCode=0:0" not in output and "the job did not end well")
    or (set(members_in(output, "is hung")) - {0} and "a sound member was taken for hung")
    or (not CONTROL and "has not reached step 2" not in output and "the process was not named")
)
