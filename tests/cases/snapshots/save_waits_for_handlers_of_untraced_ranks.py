"""Where `ptrace` is forbidden, the emergency save waits for handlers, which end their ranks first.

Each sleeps for 2.5 s, writes and calls `_exit`. In the control `ptrace` is allowed.
"""

# Needs: slurm.

from sealed_save import set_down_untraced
from slurm import CONTROL

set_down_untraced("time.sleep(2.5), count(store)", allows_ptrace=CONTROL)
