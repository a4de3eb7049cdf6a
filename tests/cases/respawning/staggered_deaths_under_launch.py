"""Under `launch`, a restart that rejoins before the last rank has died keeps the job from resuming."""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = f"""
import os, pathlib, time, holdfast
first = os.environ["HOLDFAST_RESTARTS"] == "0"
with holdfast.open(retry_for=600) as store:
    if first:
        if store.add("ready") == store.size: pathlib.Path("ready").touch()
        while not os.path.exists("die"): time.sleep(0.002)
        while store.rank != 3 and {not CONTROL} and not os.path.exists("rejoined"): time.sleep(0.002)
        os._exit(9)
    pathlib.Path("rejoined").touch()
    time.sleep(2)
    print("GOES ON with", store.add("ready", 0), flush=True)
"""
output = play(
    """export HOLDFAST_SNAPSHOT_EVERY=1800
    sbatch --nodes=6 job.sbatch --respawn "$PYTHON" rank.py
    await test -e ready; holdfast snapshot --dir holdfast-1; touch die""",
    {"rank.py": RANK},
    timeout=60,
)
print(output)
if "load it with" not in output:
    give_up("the job was not saved")
verdict(output.count("GOES ON with 6") < 6 and "the job has not resumed from its snapshot")
