"""A member that never has to wait is taken for hung, though its waits end, or it finishes a ledger's tasks.

In the control they call `alive`.
"""

# Needs: slurm.

from guide_under_slurm import members_in
from slurm import CONTROL, give_up, play, verdict

MEMBER = f"""
import os, time, holdfast
with holdfast.attach(retry_for=30) as store:
    def work():
        time.sleep(0.5)
        if {CONTROL}: store.alive()
    if os.environ["HOLDFAST_MEMBER"] == "0":
        for task in store.ledger("tasks", 30, lease=5): work(), task.finish(b"")
    elif os.environ["HOLDFAST_RESTARTS"] == "0":
        for cycle in range(30): store.put(f"forecast/{{cycle}}", b""), store.wait(f"forecast/{{cycle}}"), work()
"""
output = play(
    """sbatch --nodes=4 --ntasks-per-node=1 --wrap 'exec holdfast launch --hung-after 5 --members 2 "$PYTHON" member.py'""",
    {"member.py": MEMBER},
    timeout=90,
)
print(output)
if "Submitted" not in output:
    give_up("the job did not start")
verdict(
    (members_in(output, "is hung") and "a member that advanced was taken for hung")
    or ("ExitCode=0:0" not in output and "the job did not end well")
)
