"""Setting the batch node down ends the job, and ranks that die of SIGTERM lose their writes."""

# Needs: slurm.
# Slurm 22.05 and 24.11 always end it, and 26.05 never. The control sets another node down.

from set_down import set_down
from slurm import CONTROL

set_down("n3" if CONTROL else "n0", ["KillWait=2"])
