"""A save outlasts `KillWait`, and a job that gave no consent reads older data and exits with 0.

The first write to each file of the emergency save takes 40 s, and in the control 5 s.
"""

# Needs: slurm.

import slow_disk
from slow_last_save import demand_refusal, set_down

demand_refusal(set_down(slow_disk.on_write, every=""), 'snapshot-000001" may lack writes')
