"""When the job's directory is full, nobody supervises: no save at the time limit, though there
is room.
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
    f"""export HOLDFAST_DIR=$PWD/home/job HOLDFAST_SNAPSHOT_DIR=$PWD/saved
    sbatch --nodes=6 --time=1 job.sbatch --requeue "$PYTHON" rank.py; await test -e ready; sleep 3
    head -c {2 if CONTROL else 5}M /dev/zero >home/fill || true; holdfast status | head -1
    await eval 'is_requeued || job_has_ended'; echo SNAPSHOTS: $(ls saved); scancel 1 || true""",
    {"rank.py": RANK},
    before="mkdir home && mount -t tmpfs -o size=4m none home",
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("SNAP", "SAFE", "slurmstepd")) or "launch on" in line
    )
)
if "SAFE" not in output or "SNAPSHOTS:" not in output:
    give_up(output)
verdict("snapshot-000001" not in output and "the job reached its time limit and was never saved")
