"""A job that is requeued before its first `launch` gets the data of an earlier one with its ID, if
it was submitted with a comment.

--control submits the second job from another folder.
"""

# Needs: slurm.

from reused_id import requeue_before_launch

requeue_before_launch("--comment=ocean")
