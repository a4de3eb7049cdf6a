"""After a requeue, a stage that has the command of a finished one starts from that one's snapshot."""

# Needs: slurm.
# Each stage has its own HOLDFAST_DIR and HOLDFAST_SNAPSHOT_DIR, as the manual asks, and runs
# `model.py` in its own folder. The script skips stages that are done. The control does not skip.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
name, run = os.path.basename(os.getcwd()), int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(retry_for=30) as store:
    if store.rank == 0:
        found = store.get("state")
        print(f"RUN {run} STAGE {name} finds {found and found.value}", flush=True)
        if not found: store.put("state", name.encode())
        store.put("step", b"1")
        open(f"../{name}-{run}", "w").close()
    while name == "ocean" and run == 0: time.sleep(0.05)
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
top=$PWD
for stage in land ocean; do
  mkdir -p $top/$stage; cd $top/$stage
  {"" if CONTROL else "[ -e done ] && continue"}
  export HOLDFAST_DIR=$PWD/job HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_RESTORE=$PWD/saved
  holdfast launch --requeue "$PYTHON" ../model.py && touch done
done
"""
output = play(
    """export HOLDFAST_SNAPSHOT_EVERY=1800
    sbatch --nodes=3 two.sbatch; await test -e ocean-0; holdfast snapshot --dir ocean/job
    requeue_unsaved; release_requeued; await test -e ocean-1; await job_has_ended
    "$PYTHON" -c "import holdfast; print('SERIES has', holdfast.open_snapshot('ocean/saved').get('state').value)" """,
    {"two.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
)
print(output)
if "RUN 1 STAGE ocean finds" not in output:
    give_up("the second stage did not run again")
verdict(
    "RUN 1 STAGE ocean finds b'ocean'" not in output
    and "the ocean store resumed from the land store's snapshot, and saved that as its own newest"
)
