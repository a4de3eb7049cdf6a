"""Behind a wrapper, a store that is opened before the job's prunes the snapshot that a requeue chose."""

# Needs: slurm.
# The wrapper passes on only what `open` needs. The control keeps enough snapshots.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, sys, time
run = int(sys.argv[1])
if run == 1:
    with holdfast.open(dir="scratch", retry_for=30): pass
with holdfast.open(retry_for=30) as store:
    if is_first := store.rank == 0:
        found = (item := store.get("state")) and item.value
        os.write(1, f"RUN {run} finds {found}\\n".encode())
        store.put("state", b"saved")
if is_first: open("closed", "w").close()
while run == 0: time.sleep(1)
"""
WRAPPER = """
for name in PYTHONPATH PYTHONDONTWRITEBYTECODE HOLDFAST_{DIR,RANK,SIZE,RESTORE,SNAPSHOT_{DIR,KEEP}}; do
  kept+=("$name=${!name}")
done
[[ $SLURM_RESTART_COUNT ]] || exec "$PYTHON" model.py 0
exec env -i "${kept[@]}" "$PYTHON" model.py 1
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
export HOLDFAST_DIR=$PWD/meet HOLDFAST_SNAPSHOT_DIR=$PWD/saved
export HOLDFAST_SNAPSHOT_KEEP={9 if CONTROL else 1}
exec holdfast launch bash wrapper
"""
output = play(
    """sbatch --nodes=3 my.sbatch; await test -e closed; await grep -q 'RUN 0' slurm-1.out
    scontrol requeue 1; release_requeued""",
    {"my.sbatch": SCRIPT, "model.py": MODEL, "wrapper": WRAPPER},
)
print(output)
if "RUN 0 finds None" not in output or "TIMED OUT" in output:
    give_up("the job did not run twice")
verdict("RUN 1 finds b'saved'" not in output and "the job's store did not resume")
