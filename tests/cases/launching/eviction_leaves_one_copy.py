"""`launch` replaces two of a range's three holders when they return from a cut, so one crash loses its keys.

Their links are slow, so that repair takes as long as in a large store. In the control the cut is
shorter than `--lost-after`, so that no rank moves, and the same crash loses nothing.
"""

# Needs: slurm.

from slurm import verdict
from spared_nodes import return_and_crash

verdict("FINDS 2100" not in return_and_crash() and "one crash took the last copy of a range")
