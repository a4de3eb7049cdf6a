"""Slurm preempts a job, and the writes since its last snapshot are lost."""

# Needs: slurm.

from ended_job import end_by

SETTINGS = [
    "KillWait=10",
    "PreemptType=preempt/partition_prio",
    "PreemptMode=REQUEUE",
    "PartitionName=urgent Nodes=ALL PriorityTier=2",
]
end_by("sbatch -N8 --exclusive -p urgent -o /dev/null --wrap true", SETTINGS, requeued=True)
