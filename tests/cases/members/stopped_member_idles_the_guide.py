"""A member's process is stopped, and the guide's ensemble waits for ever, or restarts those that wait.

In the control the first node loses power instead, with that member and the batch script.
"""

# Needs: slurm.
# Needs: zarr.

from guide_under_slurm import members_in, run
from slurm import CONTROL, verdict

STOP = 'kill -STOP $(pgrep -f "^$REAL 0 "); sleep 8; holdfast status --dir holdfast-1'
output, is_same = run(f"await has_analysed 2; {'power_off n0' if CONTROL else STOP}")
verdict(
    (not is_same and "the result is not that of a calm run")
    or (members_in(output, "is hung") != [0] * (not CONTROL) and "the wrong members were hung")
    or (not CONTROL and "ExitCode=0:0" not in output and "the job failed")
    or (not CONTROL and "STOPPED: process" not in output and "status did not name the process")
    or (not CONTROL and "/forecast/0 for" not in output and "status did not name the awaited key")
)
