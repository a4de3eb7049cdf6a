"""Handlers of SIGTERM clean up for a second and raise it again, and the job is not saved.

Slurm signals the ranks itself, and in the control only their tasks.
"""

# Needs: slurm.

from sealed_save import ENDS_IN_HANDLER, RAISES_AGAIN, set_down_under
from slurm import CONTROL

settings = [] if CONTROL else ["ProctrackType=proctrack/linuxproc"]
set_down_under(ENDS_IN_HANDLER.format(pause=1, ending=RAISES_AGAIN), 5, settings=settings)
