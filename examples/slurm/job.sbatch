#!/bin/bash
#SBATCH --nodes=6
#SBATCH --no-kill
# Usage: sbatch job.sbatch PROGRAM...
# --no-kill, both here and below, keeps the job alive when a node fails.

# All nodes must be able to read this directory.
export HOLDFAST_DIR=$SLURM_SUBMIT_DIR/holdfast-$SLURM_JOB_ID

# Without the last two options, a site's defaults may end the step soon after one task ends.
srun --no-kill --kill-on-bad-exit=0 --wait=0 "$@"
