"""Under `launch`, the thin ranks of a node that is lost or drained do not rejoin on a spare."""

# Needs: slurm.

from slurm import play, verdict

RANK = """
import os, pathlib, time, holdfast
with holdfast.open(retry_for=60) as store:
    store.put(f"life/{store.rank}/{os.environ['HOLDFAST_RESTARTS']}", b"")
    count = store.add("opens")
    pathlib.Path(f"opened{count}").touch()
    while not os.path.exists("go"):
        time.sleep(0.1)
        store.get("opens")
    met = store.barrier("end", 60)
    if store.rank == 0:
        print("met", len(met), "after", store.add("opens", 0), "opens", flush=True)
"""
output = play(
    """export HOLDFAST_STORERS=2
    sbatch --nodes=8 --ntasks-per-node=4 job.sbatch --spares 2 "$PYTHON" rank.py
    await test -e opened24; power_off n2; await test -e opened28
    holdfast drain --dir holdfast-1 n3; await test -e opened32; touch go""",
    {"rank.py": RANK},
    before="export NODE_CPUS=4",
)
print(output)
is_right = "met 24 after 32 opens" in output and "ExitCode=0:0" in output
verdict(not is_right and "the job did not end well with all its ranks")
