"""Slurm sends a preempted job SIGTERM as its grace time begins. Its ranks die of that, unsaved."""

# Needs: slurm.

from ended_job import end_by

SETTINGS = [
    "PreemptType=preempt/partition_prio",
    "PreemptMode=REQUEUE",
    "PartitionName=low Nodes=ALL GraceTime=16",
    "PartitionName=urgent Nodes=ALL PriorityTier=2",
]
end_by("sbatch -N8 --exclusive -p urgent -o /dev/null --wrap true", SETTINGS, submit="-p low")
