"""If a wrapper passes on only the manual's variables, a requeue ignores the job's snapshot."""

# Needs: slurm.
# `env -i` stands for a container's `-e NAME` options. The control passes on all variables.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
is_first = not os.path.exists("saved")
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        print("FIRST" if is_first else "SECOND", "run finds", bool(store.get("state")), flush=True)
        store.put("state", b"a day's work")
        open("working", "w").close()
    while is_first: time.sleep(0.05)
"""
WRAPPER = f"""
for name in PYTHONPATH HOLDFAST_{{RANK,SIZE,RESTARTS,DIR,RESTORE,SNAPSHOT_DIR,SNAPSHOT_EVERY}}; do
  passed+=("$name=${{!name}}")
done
exec env {"" if CONTROL else "-i"} "${{passed[@]}}" "$@"
"""
output = play(
    """HOLDFAST_SNAPSHOT_DIR=$PWD/series HOLDFAST_SNAPSHOT_EVERY=1800 \\
      sbatch --nodes=5 job.sbatch bash wrapper.sh "$PYTHON" model.py
    await test -e working; sleep 1; holdfast snapshot --dir holdfast-1; touch saved
    scontrol requeue 1; release_requeued""",
    {"wrapper.sh": WRAPPER, "model.py": MODEL},
    ["KillWait=1"],
)
print(output)
if "load it with HOLDFAST_RESTORE" not in output or "SECOND run" not in output:
    give_up("the job was not saved and requeued")
verdict("SECOND run finds True" not in output and "the requeued job started empty")
