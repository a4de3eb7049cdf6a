"""A healthy spare counts as lost when the returned node that it waits to replace crashes.

In the control the cut is shorter than `--lost-after`, so that no spare is waiting.
"""

# Needs: slurm.

from slurm import verdict
from spared_nodes import return_and_crash

output = return_and_crash()
spares = [node for node in ("n7", "n8", "n9") if f"node {node} is lost" in output]
verdict(spares and f"spares that had no fault were given up: {spares}")
