"""Ranks abort when a write fails, as C++ does by default, and take their copies from the save.

The store is sealed, so their writes do fail, and the save takes 6 s. The control has three nodes,
where no range serves from the moment that the batch node is gone.
"""

# Needs: slurm.

from sealed_save import ABORTS, set_down_under
from slurm import CONTROL

nodes = 3 if CONTROL else 6
set_down_under(ABORTS, nodes, nodes=nodes, write_seconds=6)
