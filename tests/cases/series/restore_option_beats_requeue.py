"""After a requeue, open's option takes the job back to its first snapshot."""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

SEED = """
import holdfast
with holdfast.open() as store:
    if store.rank == 0: store.put("step", b"0"); store.snapshot("initial").wait()
"""
RANK = f"""
import os, pathlib, time, holdfast
run = os.environ.get("SLURM_RESTART_COUNT", "0")
with holdfast.open({"" if CONTROL else 'restore="initial"'}) as store:
    if store.rank == 0:
        print("RUN", run, "FINDS STEP", store["step"], flush=True)
        if run == "0": store.put("step", b"900")
        pathlib.Path("ready" + run).touch()
    time.sleep(300 if run == "0" else 8)
"""
CHECK = """
import glob, holdfast
for path in sorted(glob.glob("saved/snapshot-??????")):
    with holdfast.open_snapshot(path) as saved: print("SNAPSHOT", path, saved["step"])
"""
output = play(
    f"""holdfast run --quiet -- "$PYTHON" seed.py
    export HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_SNAPSHOT_EVERY=3 {"HOLDFAST_RESTORE=initial" if CONTROL else ""}
    sbatch job.sbatch "$PYTHON" rank.py; await test -e ready0
    holdfast snapshot --dir holdfast-1; scontrol requeue 1; release_requeued
    await test -e ready1; await job_has_ended; "$PYTHON" check.py""",
    {"seed.py": SEED, "rank.py": RANK, "check.py": CHECK},
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("Exit", "RUN", "SNAP")) or "resum" in line
    )
)
if "RUN 1" not in output or "resuming from" not in output:
    give_up(output)
verdict(
    "RUN 1 FINDS STEP b'0'" in output
    and "launch says that it resumes, and the job is back at step 0"
)
