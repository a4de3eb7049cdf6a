"""The guide's ensemble is requeued at its time limit, and does not end as a calm run does.

If the argument names a node, that loses power instead.
"""

# Needs: slurm.
# Needs: zarr.

import sys

from guide_under_slurm import members_in, run, stall_unless
from slurm import verdict

if node := next((word for word in sys.argv[1:] if word in [f"n{n}" for n in range(8)]), None):
    output, is_same = run(f"await has_analysed 2; power_off {node}")
else:
    output, is_same = run(
        "release_requeued", stall_unless("$SLURM_RESTART_COUNT"), hung_after=60, options="--time=1"
    )
verdict(
    (not is_same and "the result is not that of a calm run")
    or (members_in(output, "is hung") and "a sound member was taken for hung")
    or (not node and "resuming from" not in output and "it did not resume")
)
