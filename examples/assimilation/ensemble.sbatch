#!/bin/bash
#SBATCH --nodes=8
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
# Usage: sbatch ensemble.sbatch [LAUNCH_OPTION...]
# Four members, two analysts and the exporter have a node each, and one node is spare.
export HOLDFAST_RETRY_FOR=120 # Calls wait out a failover.
export HOLDFAST_SNAPSHOT_DIR=$PWD/saved-$SLURM_JOB_ID HOLDFAST_SNAPSHOT_EVERY=1800
# shellcheck disable=SC2016
exec holdfast launch --spares 1 --requeue --hung-after "${HUNG_AFTER:-600}" "$@" \
  --members 4 sh -c 'exec ./member $HOLDFAST_MEMBER 2 8' \
  : --members 2 sh -c 'exec python3 analyst.py $HOLDFAST_MEMBER 2 4 8' \
  : --members 1 python3 export.py 2 8 depth.nc
