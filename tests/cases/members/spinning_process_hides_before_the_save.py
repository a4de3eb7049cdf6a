"""One process of a member loops for ever, and is never found, as another waits before it saves that step.

In the control that process is stopped instead.
"""

# Needs: slurm.
# Expected to fail: bug 4191.

from guide_under_slurm import members_in
from slurm import CONTROL, give_up, play, verdict

MEMBER = f"""
import os, signal, time, holdfast
task, is_first = int(os.environ["SLURM_PROCID"]), os.environ["HOLDFAST_RESTARTS"] == "0"
with holdfast.attach(retry_for=30) as store:
    saved = store.checkpoints("model", parts=2)
    for step in range((saved.resume_member() or 0) + 1, 5):
        while is_first and (task, step) == (1, 4):
            open("loops", "w").close(), os.kill(os.getpid(), signal.SIGSTOP) if {CONTROL} else time.sleep(1)
        if task == 1: store.put(f"analysis/{{step}}", b"")
        store.wait(f"analysis/{{step}}", timeout=None), saved.put(step, task, b"state")
"""
output = play(
    """sbatch --nodes=2 --ntasks-per-node=1 --wrap 'exec holdfast launch --hung-after 4 --members 1 "$PYTHON" member.py'
    await test -e loops; echo LOOPS; sleep 12; scancel 1""",
    {"member.py": MEMBER},
    timeout=60,
)
print(output)
if "LOOPS" not in output:
    give_up("the member did not come so far")
verdict(not members_in(output, "is hung") and "the member was not found")
