"""A job of three nodes is not saved when its batch node is set down, though its ranks outlive the SIGTERM."""

# Needs: slurm.
# With one of three nodes dead no range serves, so the save waits until Slurm kills it, though the two
# others hold all data. The control has four nodes.

from set_down import set_down
from slurm import CONTROL

set_down("n0", ["KillWait=20"], nodes=4 if CONTROL else 3, closes_at_sigterm=True)
