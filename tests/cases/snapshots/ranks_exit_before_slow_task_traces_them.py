"""Slurm signals the ranks itself, and their handlers call `_exit` before a slow task traces them.

Each task takes SIGTERM 3 s late, and in the control at once.
"""

# Needs: slurm.

from sealed_save import ENDS_IN_HANDLER, set_down_with_tasks
from slurm import CONTROL

set_down_with_tasks(ENDS_IN_HANDLER.format(pause=0, ending="os._exit(0)"), are_slow=not CONTROL)
