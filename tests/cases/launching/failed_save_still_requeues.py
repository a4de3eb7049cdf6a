"""An ensemble with no spare is requeued though its save has failed."""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import os, pathlib, time, holdfast
run = os.environ.get("SLURM_RESTART_COUNT", "0")
with holdfast.attach(timeout=60, retry_for=30) as store:
    if os.environ["SLURM_PROCID"] == "0" == os.environ["HOLDFAST_MEMBER"]:
        print("RUN", run, "FINDS", "precious" in store, flush=True)
        if run == "0": store.put("precious", b"x")
        pathlib.Path("ready" + run).touch()
    if run == "0": time.sleep(300)
"""
output = play(
    f"""export HOLDFAST_SNAPSHOT_DIR=$PWD/scratch/saved
    sbatch --nodes=6 job.sbatch --members 3 --requeue "$PYTHON" model.py; await test -e ready0
    {"true" if CONTROL else "head -c 5M /dev/zero >scratch/fill || true"}
    power_off n3; await grep -Eq 'No space|load it with' holdfast-1/launch.out; sleep 1; rm -f scratch/fill
    release_requeued; await test -e ready1""",
    {"model.py": MODEL},
    before="mkdir scratch && mount -t tmpfs -o size=4m none scratch",
    timeout=120,
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("Exit", "RUN", "TIMED")) or "launch on" in line
    )
)
if "RUN 1" not in output:
    give_up(output)
verdict("RUN 1 FINDS False" in output and "launch ended a sound store that it had failed to save")
