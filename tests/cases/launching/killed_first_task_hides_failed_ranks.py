"""If a node's first task is killed, `launch` exits with 0 though another rank there has failed."""

# Needs: slurm.
# Two tasks a node. The task of rank 4 (control: of rank 5) is killed, and the node's other rank
# goes on, closes the store and exits with 3.

from slurm import CONTROL, give_up, play, verdict

RANK = f"""
import os, sys, time, holdfast
with holdfast.open(retry_for=20) as store:
    rank = store.rank
    store.barrier("all")
    if rank == {5 if CONTROL else 4}: os.kill(os.getppid(), 9); time.sleep(100)
    time.sleep(2)
print("FINISHED", rank, flush=True)
sys.exit(3 if rank in (4, 5) else 0)
"""
output = play(
    'sbatch --nodes=6 --ntasks-per-node=2 job.sbatch --lost-after 5 "$PYTHON" rank.py',
    {"rank.py": RANK},
    timeout=90,
)
print(output)
if output.count("FINISHED") != 11:
    give_up("the other ranks did not finish")
verdict(
    "ExitCode=0:0" in output and "one rank was killed and one exited with 3, and the job succeeded"
)
