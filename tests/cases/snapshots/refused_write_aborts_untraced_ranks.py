"""Where `ptrace` is forbidden, ranks that abort when a write fails take their copies from the save.

The save takes 6 s. In the control `ptrace` is allowed.
"""

# Needs: slurm.

from sealed_save import ABORTS, set_down_at_site
from slurm import CONTROL

set_down_at_site(ABORTS, allows_ptrace=CONTROL, write_seconds=6)
