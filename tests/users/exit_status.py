"""A rank for Python 3.12 or later: with mpi4py loaded, an error exit leaves before MPI would end.

`.ci/conda` runs it, as Debian 12 has Python 3.11. It exits with 0 if the rank has left by the
last exit function.
"""

import atexit
import os
import sys


@atexit.register  # Before the import, so that it runs after the store's.
def check():
    try:
        store.down_ranks()
    except holdfast.Closed:
        os._exit(0)


import holdfast  # noqa: E402

sys.modules["mpi4py.MPI"] = sys
store = holdfast.open()
raise SystemExit(3)
