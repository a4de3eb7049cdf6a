"""Setting the batch node down loses writes, if the kernel cannot take the save in within `KillWait`.

The first write to each file of the snapshot takes 40 s, and in the control 5 s.
"""

# Needs: slurm.
# Expected to fail: bug 2035.

import slow_disk
from slow_last_save import set_down_with

set_down_with(slow_disk.on_write)
