#!/bin/bash
#SBATCH --nodes=16
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --time=30
# Usage: sbatch [SLURM_OPTION...] acceptance.sbatch RANKS_PER_NODE NODES_PER_CHASSIS [CHAOS_OPTION...]
# Runs `holdfast chaos --tidewater` on the job's nodes, and ends with its report and exit code.
# Submit it from a directory that all nodes share, with `holdfast` on the PATH.
# Its faults are signals to its own processes, so it needs no privileges and harms no other job.
set -eu
records=acceptance-$SLURM_JOB_ID
HOLDFAST_RENDEZVOUS=${HOLDFAST_RENDEZVOUS:-$SLURMD_NODENAME:$((10000 + SLURM_JOB_ID % 20000))}
HOLDFAST_SECRET=$(head -c 24 /dev/urandom | base64)
export HOLDFAST_RENDEZVOUS HOLDFAST_SECRET

# The report also tells what went wrong on a node that failed.
# shellcheck disable=SC2016
srun --kill-on-bad-exit=0 --wait=0 --cpu-bind=none \
  sh -c 'exec holdfast chaos --first-node "$SLURM_NODEID" "$@"' - \
  --tidewater --quiet --nodes "$SLURM_JOB_NUM_NODES" --nodes-here 1 --out "$records" \
  --ranks-per-node "${1:?give the ranks of a node}" \
  --nodes-per-domain "${2:?give the nodes of a chassis}" "${@:3}" || true
holdfast check "$records" --clock-uncertainty 100 --picture "$records/run.svg"
