"""A job that is requeued before its first `launch` gets the data of an earlier job with its ID.

Slurm's IDs began again, and `holdfast-1` is left from the first job.
--control submits the second job from another folder.
"""

# Needs: slurm.

from reused_id import requeue_before_launch

requeue_before_launch()
