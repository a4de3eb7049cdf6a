"""After an earlier job's snapshot is removed, a requeue ignores the job's own."""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
run = os.environ.get("SLURM_RESTART_COUNT", "0")
with holdfast.open() as store:
    if store.rank == 0:
        print("RUN", run, "FINDS", "precious" in store, flush=True)
        if run == "0": store.put("precious", b"x")
        pathlib.Path("ready" + run).touch()
    if run == "0": time.sleep(300)
"""
output = play(
    f"""export HOLDFAST_SNAPSHOT_DIR=$PWD/saved
    holdfast run --quiet -- "$PYTHON" -c 'import holdfast; holdfast.open().close()'  # Yesterday's trial run.
    sbatch job.sbatch --requeue "$PYTHON" rank.py; await test -e ready0
    {"true" if CONTROL else "rm -r saved/snapshot-000001"}
    holdfast snapshot --dir holdfast-1; scontrol requeue 1; release_requeued; await test -e ready1""",
    {"rank.py": RANK},
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("Exit", "RUN", "saved")) or "resum" in line
    )
)
if "RUN 1" not in output or "load it with" not in output:
    give_up(output)
verdict(
    "RUN 1 FINDS False" in output and "the requeued job ignores the snapshot that it has just saved"
)
