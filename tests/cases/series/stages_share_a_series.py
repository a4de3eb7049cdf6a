"""After a requeue, stages that share the default series all resume from the last one's snapshot."""

# Needs: slurm.
# The first two stages name a directory themselves, so that their stores leave `launch` no note.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, sys, time
name, run = sys.argv[1], int(os.environ.get("SLURM_RESTART_COUNT", 0))
with holdfast.open(dir=None if name in ("land", "ocean") else name, retry_for=30) as store:
    if store.rank == 0:
        found = store.get("state")
        print(f"RUN {run} STAGE {name} finds {found and found.value}", flush=True)
        store.put("state", name.encode())
        open(f"{name}-{run}", "w").close()
    while name == "ocean" and run == 0: time.sleep(0.05)
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
for stage in ice air land ocean; do
  {"export HOLDFAST_SNAPSHOT_DIR=$PWD/$stage" if CONTROL else ""}
  HOLDFAST_SNAPSHOT_EVERY=1800 holdfast launch "$PYTHON" model.py $stage
done
"""
output = play(
    """sbatch --nodes=3 two.sbatch; await test -e ocean-0; holdfast snapshot --dir holdfast-1
    scontrol requeue 1; release_requeued; await test -e ocean-1""",
    {"two.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
)
print(output)
if "RUN 1 STAGE ocean finds" not in output:
    give_up("the second stage did not run again")
verdict(
    any(
        f"RUN 1 STAGE {name} finds b'{name}'" not in output
        for name in ("ice", "air", "land", "ocean")
    )
    and "a stage resumed from the other's snapshot"
)
