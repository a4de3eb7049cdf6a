"""A rank whose parent has ended outlives its eviction, and shuts its spare's rank out.

Its wrapper starts it from a subshell, and waits for a file. In the control the subshell waits too.
"""

# Needs: slurm.

from returning_node import return_beside_spare
from slurm import CONTROL

return_beside_spare(f"""ended=ended-$HOLDFAST_RANK-$HOLDFAST_RESTARTS
( ("$PYTHON" rank.py; echo $? >$ended) & {"wait" if CONTROL else ""} )
until test -s $ended; do sleep 0.2; done; exit $(cat $ended)
""")
