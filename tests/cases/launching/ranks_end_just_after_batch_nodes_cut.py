"""A job keeps its nodes if its ranks end just after the batch node is cut off.

The batch node keeps the file system. The ranks have closed the store, and write their results.
In the control it loses power.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
with holdfast.open(retry_for=30) as store: rank = store.rank
open(f"closed-{rank}", "w").close()
while not os.path.exists("end"): time.sleep(0.1)
"""
output = play(
    f"""sbatch --nodes=4 job.sbatch --lost-after 3 $PYTHON model.py; await test -e closed-0
    {"power_off n0" if CONTROL else "ip link set n0 down"}; touch end; await nodes_are down n0
    echo DOWN; for second in $(seq 25); do job_has_ended || sleep 1; done
    job_has_ended || echo KEEPS ITS NODES; scancel 1 || true""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=100,
)
print(output)
if "DOWN" not in output:
    give_up("Slurm did not take the batch node out")
verdict("KEEPS ITS NODES" in output and "the job runs on 25 s after its batch node was taken out")
