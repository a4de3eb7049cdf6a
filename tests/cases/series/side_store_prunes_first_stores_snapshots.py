"""A side store's saves remove those of the first store, which gets its data after a requeue.

In the control there is no side store.
"""

# Needs: slurm.

from side_store import requeue_after_side_stores

requeue_after_side_stores(3)
