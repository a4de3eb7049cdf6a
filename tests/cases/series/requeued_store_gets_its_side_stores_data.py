"""After a requeue a program's first store gets the data of a side store that was restored from it.

Both meet outside HOLDFAST_DIR, and save in one series. In the control there is no side store.
"""

# Needs: slurm.

from side_store import requeue_after_side_stores

requeue_after_side_stores(1)
