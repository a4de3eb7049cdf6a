"""The save before the time limit is tried once. After a fault of a second or two the job is
lost.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import pathlib, time, holdfast
with holdfast.open() as store:
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    time.sleep(300)
"""
output = play(
    f"""export HOLDFAST_SNAPSHOT_DIR=$PWD/scratch/saved
    sbatch --nodes=6 --time=1 job.sbatch --requeue "$PYTHON" rank.py; await test -e ready
    head -c 5M /dev/zero >scratch/fill || true
    {"sleep 30" if CONTROL else "await grep -q 'No space' holdfast-1/launch.out"}; rm scratch/fill; echo MENDED
    await eval 'is_requeued || job_has_ended'; echo SNAPSHOTS: $(ls scratch/saved); scancel 1 || true""",
    {"rank.py": RANK},
    before="mkdir scratch && mount -t tmpfs -o size=4m none scratch",
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("SNAPSHOTS", "slurmstepd")) or "launch on" in line
    )
)
if "MENDED" not in output or "SNAPSHOTS:" not in output:
    give_up(output)
verdict(
    "SNAPSHOTS: snapshot-" not in output and "the job reached its time limit and was never saved"
)
