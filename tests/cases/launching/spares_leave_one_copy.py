"""Once one of a range's three holders is back from a cut, spares replace the others, though it has
the only copy that is up. They return within seconds, but one crash then loses its keys.

In the control the cut is shorter than `--lost-after`, so that no rank moves.
"""

# Needs: slurm.

from slurm import verdict
from spared_nodes import return_and_crash

output = return_and_crash(seconds_apart=3)
verdict("FINDS 2100" not in output and "one crash took the last copy of a range")
