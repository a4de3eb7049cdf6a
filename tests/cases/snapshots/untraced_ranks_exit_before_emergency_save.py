"""Where `ptrace` is forbidden, handlers that call `_exit` at once leave no emergency save.

In the control it is allowed.
"""

# Needs: slurm.

from sealed_save import set_down_untraced
from slurm import CONTROL

set_down_untraced("pass", allows_ptrace=CONTROL)
