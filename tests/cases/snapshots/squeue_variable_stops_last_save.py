"""With SQUEUE_PARTITION in the user's shell, `launch` silently neither saves nor requeues at the
limit.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import time, holdfast
with holdfast.open() as store:
    store.put(f"result/{store.rank}", b"x"); print("STORED", flush=True); time.sleep(300)
"""
output = play(
    f"""{"" if CONTROL else "SQUEUE_PARTITION=debug"} sbatch --nodes=3 --time=1 job.sbatch --requeue "$PYTHON" rank.py
    await eval 'is_requeued || job_has_ended'; scontrol show job | grep -o 'JobState=[A-Z]*'
    echo SNAPSHOTS: $(ls holdfast-1/snapshots 2>/dev/null); scancel 1 || true""",
    {"rank.py": RANK},
    ["PartitionName=debug Nodes=ALL"],
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("SNAP", "JobState", "holdfast:", "slurmstepd"))
    )
)
if "STORED" not in output or "SNAPSHOTS:" not in output:
    give_up(output)
verdict("snapshot-000001" not in output and "the job reached its time limit and was never saved")
