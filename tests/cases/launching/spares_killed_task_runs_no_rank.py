"""A rank that moves to a spare never runs if its task there has been killed.

In the control no task is killed.
"""

# Needs: slurm.

from idle_spare import move_to_spare
from slurm import verdict

verdict("ExitCode=0:0" not in move_to_spare() and "no task took the rank over, so the job failed")
