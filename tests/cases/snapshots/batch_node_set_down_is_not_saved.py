"""When the batch node is set down, a store whose ranks outlive Slurm's SIGTERM is not saved."""

# Needs: slurm.
# The ranks close, but that waits for the lost node's until Slurm kills them. The control sets
# another node down.

from set_down import set_down
from slurm import CONTROL

set_down("n3" if CONTROL else "n0", ["KillWait=10"], closes_at_sigterm=True)
