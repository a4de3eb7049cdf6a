"""A save outlasts `KillWait`, and a job with --requeue goes back, though that asks for no loss.

The first write to each file of the emergency save takes 40 s, and in the control 5 s.
"""

# Needs: slurm.

import slow_disk
from slow_last_save import demand_refusal, set_down

demand_refusal(set_down(slow_disk.on_write, every="", options="--requeue"), "may lack writes")
