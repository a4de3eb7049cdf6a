"""Where `ptrace` is forbidden and Slurm signals the ranks itself, handlers that call `_exit` at once
leave no emergency save.

In the control Slurm signals only the tasks.
"""

# Needs: slurm.

from sealed_save import set_down_untraced
from slurm import CONTROL

settings = [] if CONTROL else ["ProctrackType=proctrack/linuxproc"]
set_down_untraced("pass", allows_ptrace=False, settings=settings)
