"""Handlers of SIGTERM write and call `_exit`, and their ranks die before the emergency save.

In the control they call `abort`.
"""

# Needs: slurm.

from sealed_save import ENDS_IN_HANDLER, set_down_under
from slurm import CONTROL

ending = "os.abort()" if CONTROL else "os._exit(0)"
set_down_under(ENDS_IN_HANDLER.format(pause=0, ending=ending), 5)
