"""After a requeue, a store that is opened before the job's loads the job's snapshot, and prunes it."""

# Needs: slurm.
# All ranks open it, so it is not private. The control opens no such store.

from slurm import CONTROL, give_up, play, verdict
from staged import MODEL, SCRATCH

output = play(
    """HOLDFAST_SNAPSHOT_EVERY=1800 HOLDFAST_SNAPSHOT_KEEP=1 sbatch --nodes=3 job.sbatch --requeue "$PYTHON" model.py sea lasts
    await test -e sea-0; holdfast snapshot --dir holdfast-1
    requeue_unsaved; release_requeued""",
    {"model.py": MODEL if CONTROL else SCRATCH + MODEL},
    ["KillWait=1"],
)
print(output)
if "resuming from" not in output:
    give_up("the job did not run again")
if "RUN 1 sea finds b'sea'" not in output:
    verdict("the job's store did not resume")
verdict("SCRATCH has" in output and "the other store began with the job's data")
