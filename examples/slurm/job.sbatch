#!/bin/bash
#SBATCH --nodes=6
#SBATCH --no-kill
# Usage: sbatch [OPTION...] job.sbatch PROGRAM...
# Runs a Holdfast job that outlives any of its nodes. srun kills all its tasks when one of its nodes
# reboots, whatever its options say, so each node gets an srun of its own.
set -u
: "${1:?name the program to run: sbatch job.sbatch PROGRAM...}"
program=("$@")

# All nodes must be able to write here. A requeued job gets a new directory.
export HOLDFAST_DIR=$SLURM_SUBMIT_DIR/holdfast-$SLURM_JOB_ID${SLURM_RESTART_COUNT:+.$SLURM_RESTART_COUNT}

# A site's defaults may end a step when one task ends or runs out of memory. These are variables,
# as srun before 24.11 would refuse --oom-kill-step.
export SLURM_KILL_BAD_EXIT=0 SLURM_WAIT=0 SLURM_OOM_KILL_STEP=0 SLURM_EXPORT_ENV=ALL

# In a job array, SLURM_JOB_ID may name the whole array.
job=${SLURM_ARRAY_JOB_ID:-$SLURM_JOB_ID}${SLURM_ARRAY_TASK_ID:+_$SLURM_ARRAY_TASK_ID}
batch_node=$SLURMD_NODENAME
# A standby takes no CPU or memory from the ranks.
standby_options=(--job-name=standby --mpi=none --no-kill --overlap --mem=0 -N1 -n1)

# Prints the number of ranks on each node, a line each, from a list such as "8(x3),4".
ranks_per_node() {
  local list="1(x$SLURM_JOB_NUM_NODES)"
  [[ -v SLURM_NTASKS || -v SLURM_NTASKS_PER_NODE ]] && list=${SLURM_TASKS_PER_NODE:?}
  awk -v RS=, -F '[(x)]' '{ for (i = 0; i < (NF > 1 ? $3 : 1); i++) print $1 + 0 }' <<<"$list"
}

# Prints those of the nodes that can start a task. `open` would wait in vain for ranks on the others.
answering() {
  printf '%s\n' "$@" | xargs --max-procs=64 -I @ sh -c '
    srun --job-name=probe --mpi=none -N1 -n1 -w @ true >&2 && echo @ || echo "Starting without @." >&2' |
    grep -Fxf - <(printf '%s\n' "$@")
}

# Prints the nodes that Slurm has not taken out of the job, or fails if it does not say.
nodes_left() {
  local list
  list=$(squeue --jobs="$job" --noheader --format=%N) && [[ -n $list ]] &&
    scontrol show hostnames "$list"
}

# Usage: start_ranks NAME FIRST_RANK SRUN_OPTION...
# Each rank writes to a file of its own: output sent through srun would block if this node went silent.
start_ranks() {
  # shellcheck disable=SC2016 # The task expands these.
  srun --job-name=ranks --no-kill "${@:3}" sh -c '
    export HOLDFAST_RANK=$(($1 + SLURM_PROCID)) && shift
    export SLURM_PROCID=$HOLDFAST_RANK SLURM_NTASKS=$HOLDFAST_SIZE
    exec "$@" >>"$HOLDFAST_DIR/rank-$HOLDFAST_RANK.out" 2>&1' job.sbatch "$2" "${program[@]}" </dev/stdin &
  srun_of[$1]=$!
}

# Copies the ranks' output to the job's, in whole lines, for as long as the given process lives.
copy_output() {
  local LC_ALL=C rank file line last=false files=() unfinished=()
  ulimit -Sn hard
  for ((rank = 0; rank < HOLDFAST_SIZE; rank++)); do
    exec {file}<>"$HOLDFAST_DIR/rank-$rank.out"
    files+=("$file")
  done
  until $last; do
    kill -0 "$1" 2>/dev/null && sleep $((1 + HOLDFAST_SIZE / 1000)) || last=true
    for rank in "${!files[@]}"; do
      $last && : <"$HOLDFAST_DIR/rank-$rank.out" # NFS shows the latest writes only after an open.
      while IFS= read -ru "${files[rank]}" line; do
        printf '%s\n' "${unfinished[rank]-}$line"
        unfinished[rank]=
      done
      unfinished[rank]+=$line
    done
  done
  printf '%s\n' "${unfinished[@]}" | grep -a .
}

# Whether this script or any rank may still be running on one of the nodes given. Slurm goes on
# listing a step whose node has rebooted, but sstat then says nothing at all about it.
# shellcheck disable=SC2317 # Run by the standbys.
job_is_busy() {
  local listed step name hosts answer
  listed=$(squeue --steps --jobs="$job" --noheader --format='%i %j %N') || return 0
  [[ $listed == *standby* ]] || return 0
  while read -r step name hosts; do
    [[ $name == standby || $name == extern ]] && continue
    scontrol show hostnames "$hosts" | grep -qFx "$1" || continue
    answer=$(timeout 5 sstat --noheader --pidformat --jobs="$SLURM_JOB_ID.${step#*.}" 2>&1) &&
      [[ -z $answer ]] || return 0
  done <<<"$listed"
  return 1
}

# Runs on another node. While it hears no heartbeat from this script, it keeps the job going for the
# ranks, and ends it after them.
# shellcheck disable=SC2317 # Run by the standbys.
standby() {
  local beat left
  trap '' HUP INT USR1 USR2 # `scancel --signal` means them for the ranks.
  exec >>"$HOLDFAST_DIR/standby-$SLURMD_NODENAME.out" 2>&1
  while true; do
    while read -rt 3 beat; do [[ $beat == over ]] && return; done
    if left=$(nodes_left); then
      # Slurm ends a job whose batch node comes back without it, unless a step began in the last 20 s.
      grep -qFx "$batch_node" <<<"$left" &&
        srun "${standby_options[@]}" -w "$SLURMD_NODENAME" true </dev/null
      if ! job_is_busy "$left"; then
        echo "The batch node was lost, and the ranks have ended. Cancelling the job to free its nodes."
        scancel "$job"
      fi
    fi
    sleep 6
  done
}

mkdir -p "$HOLDFAST_DIR" || exit
mapfile -t nodes < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
declare -A ranks_on srun_of
while read -r node count; do
  ranks_on[$node]=$count
done < <(paste <(printf '%s\n' "${nodes[@]}") <(ranks_per_node))

# These are for the whole job, and srun would apply them to a step of one node.
whole_job=(${SLURM_NTASKS_PER_NODE:+"--ntasks-per-node=$SLURM_NTASKS_PER_NODE"} ${SLURM_GPUS:+"--gpus=$SLURM_GPUS"})
unset SLURM_NTASKS_PER_NODE SLURM_GPUS

mpi=${SLURM_MPI_TYPE:-none}
[[ $mpi == none ]] && mapfile -t nodes < <(answering "${nodes[@]}")
((${#nodes[@]} > 0)) || exit
export HOLDFAST_SIZE=0
for node in "${nodes[@]}"; do ((HOLDFAST_SIZE += ${ranks_on[$node]})); done

if [[ $mpi == none ]]; then
  first_rank=0
  for node in "${nodes[@]}"; do
    start_ranks "$node" $first_rank --mpi=none -N1 -n "${ranks_on[$node]}" -w "$node"
    ((first_rank += ${ranks_on[$node]}))
  done
else
  echo "SLURM_MPI_TYPE is set, so all ranks share one step, which ends if a node reboots." >&2
  start_ranks all 0 -n $HOLDFAST_SIZE "${whole_job[@]}"
fi

# It lives as long as the ranks, so that the processes below can tell when they have ended.
sleep infinity &
running=$!
copy_output $running &

# Two standbys, far apart, so that one is left after any two crashes or the loss of a chassis.
for node in "${nodes[${#nodes[@]} / 2]}" "${nodes[-1]}"; do
  { while kill -0 $running 2>/dev/null; do echo && sleep 1; done && echo over; } |
    srun "${standby_options[@]}" -w "$node" bash -c \
      "$(declare -p job batch_node standby_options; declare -f nodes_left job_is_busy standby); standby" &
done

# The job's exit code is the highest of its ranks'. Since 23.02, the srun of a lost node fails too.
highest=0
for name in "${!srun_of[@]}"; do
  wait "${srun_of[$name]}" && continue
  code=$?
  ((code > highest)) || continue
  if [[ $mpi == none ]] && left=$(nodes_left) && ! grep -qFx "$name" <<<"$left"; then continue; fi
  highest=$code
done
kill $running
wait
exit "$highest"
