#!/bin/bash
#SBATCH --nodes=6
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
# Usage: sbatch [SLURM_OPTION...] job.sbatch [LAUNCH_OPTION...] PROGRAM...
# Submit it from a directory that all nodes share, with `holdfast` on the PATH.
# Set HOLDFAST_SNAPSHOT_EVERY, or a requeue that leaves no time to save fails the job.
# --no-kill keeps the job when a node fails. See `holdfast launch --help` for the rest.
exec holdfast launch "$@"
