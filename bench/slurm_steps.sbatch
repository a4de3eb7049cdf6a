#!/bin/bash
#SBATCH --no-kill
# Usage: NODES_PER_STEP=64 bench/slurm_start 256 bench/slurm_steps.sbatch PROGRAM...
# The rivals of `holdfast launch`'s single step: a step for each node, or for each chassis.
# See journal/launch.md.
export HOLDFAST_SIZE=$SLURM_JOB_NUM_NODES
for ((first = 0; first < HOLDFAST_SIZE; first += NODES_PER_STEP)); do
  # shellcheck disable=SC2016
  srun --no-kill --kill-on-bad-exit=0 --wait=0 --relative=$first --nodes="$NODES_PER_STEP" \
    --ntasks="$NODES_PER_STEP" sh -c 'HOLDFAST_RANK=$(($0 + SLURM_PROCID)) exec "$@"' $first "$@" &
done
wait
