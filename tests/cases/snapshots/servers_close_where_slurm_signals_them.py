"""Where Slurm signals all of a step's processes, an ensemble's servers close before they are saved."""

# Needs: slurm.
# The batch node's rank has moved to a spare, so `close` waits for no dead one. In the control Slurm
# tracks only process groups.

from set_down import set_drained_node_down
from slurm import CONTROL

set_drained_node_down([] if CONTROL else ["ProctrackType=proctrack/linuxproc"])
