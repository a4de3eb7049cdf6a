#!/bin/bash
#SBATCH --nodes=8
#SBATCH --ntasks-per-node=2
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
# Usage: sbatch ensemble.sbatch MODEL...
# Three MPI jobs of two nodes each share one store, and two nodes are spare.
export SLURM_MPI_TYPE=pmix    # How srun starts your MPI: pmix, pmi2 or cray_shasta.
export HOLDFAST_RETRY_FOR=120 # Calls wait out a failover.
export HOLDFAST_SNAPSHOT_DIR=saved-$SLURM_JOB_ID
export HOLDFAST_SNAPSHOT_EVERY=${HOLDFAST_SNAPSHOT_EVERY:-1800}
exec holdfast launch --members 3 --spares 2 --requeue "$@"
