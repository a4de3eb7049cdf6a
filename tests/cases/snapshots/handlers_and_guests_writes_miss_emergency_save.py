"""The save after a batch node is set down lacks what handlers of SIGTERM and guests then write.

In the control no guest writes.
"""

# Needs: slurm.

from sealed_save import WRITES_IN_HANDLER, set_down_under
from slurm import CONTROL

set_down_under(WRITES_IN_HANDLER.format(pause=2), 5 if CONTROL else 6, has_guest=not CONTROL)
