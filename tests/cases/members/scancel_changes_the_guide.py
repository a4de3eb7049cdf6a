"""The guide's ensemble is cancelled and submitted again, and does not end as a calm run does."""

# Needs: slurm.
# Needs: zarr.

from guide_under_slurm import run, stall_unless
from slurm import verdict

AGAIN = """await has_analysed 2; scancel 1; await eval '[[ -z $(squeue --noheader) ]]'; touch cancelled
HOLDFAST_RESTORE=$PWD/saved-1 HUNG_AFTER=20 sbatch ensemble.sbatch --lost-after 5"""
output, is_same = run(AGAIN, stall_unless("-e cancelled"))
verdict(
    (not is_same and "the result is not that of a calm run")
    or ("the job resumes from" not in output and "it did not resume")
)
