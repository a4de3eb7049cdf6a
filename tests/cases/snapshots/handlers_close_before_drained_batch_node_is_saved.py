"""Handlers of SIGTERM write and close at once, and the store ends before its emergency save.

The batch node's rank has moved to a spare, so `close` has no dead rank to wait for. Slurm signals
the ranks itself, and in the control only their tasks.
"""

# Needs: slurm.

from sealed_save import WRITES_IN_HANDLER, set_down_under
from slurm import CONTROL

settings = [] if CONTROL else ["ProctrackType=proctrack/linuxproc"]
set_down_under(WRITES_IN_HANDLER.format(pause=0), 5, settings=settings, drains=True)
