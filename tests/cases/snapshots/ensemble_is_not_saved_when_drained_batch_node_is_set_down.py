"""An ensemble is not saved when its batch node is set down, if that node's rank has moved to a spare."""

# Needs: slurm.
# No rank is killed with the node, so every `serve` closes at Slurm's SIGTERM, and the store has ended
# before the save. The control does not drain the node first.

from set_down import set_drained_node_down
from slurm import CONTROL

set_drained_node_down([], skips_drain=CONTROL)
