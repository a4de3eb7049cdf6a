"""A lost node that has a last copy returns, shuts its spare's rank out, and the job fails.

Each key has one copy. In the control the job has its usual copies.
"""

# Needs: slurm.
# Expected to fail: bug 150.

from returning_node import return_beside_spare
from slurm import CONTROL

return_beside_spare(f'{"" if CONTROL else "HOLDFAST_COPIES=1"} exec "$PYTHON" rank.py')
