"""Untraced ranks call `_exit` before the emergency save, and the job goes on without their writes.

It must fail instead, or have them all. In the control Slurm signals only the tasks, so it has them.
"""

# Needs: slurm.

from sealed_save import set_down_untraced
from slurm import CONTROL

settings = [] if CONTROL else ["ProctrackType=proctrack/linuxproc"]
set_down_untraced("pass", allows_ptrace=False, settings=settings, may_refuse=not CONTROL)
