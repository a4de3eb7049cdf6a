"""In a chain, a store that is opened before the job's prunes the snapshot that a requeue chose."""

# Needs: slurm.
# The control keeps enough snapshots.

from slurm import CONTROL, give_up, play, verdict
from staged import MODEL, SCRATCH

output = play(
    f"""export HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_RESTORE=$PWD/saved
    export HOLDFAST_SNAPSHOT_EVERY=1800 HOLDFAST_SNAPSHOT_KEEP={9 if CONTROL else 1}
    sbatch --nodes=3 job.sbatch --requeue "$PYTHON" model.py sea lasts
    await test -e sea-0; holdfast snapshot --dir holdfast-1
    requeue_unsaved; release_requeued""",
    {"model.py": SCRATCH + MODEL},
    ["KillWait=1"],
)
print(output)
if "resuming from" not in output:
    give_up("the job did not run again")
verdict("RUN 1 sea finds b'sea'" not in output and "the job's store did not resume")
