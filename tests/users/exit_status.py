"""A rank for Python 3.12 or later: with mpi4py loaded, an error exit leaves before MPI would end.

`.ci/conda` runs it, as Debian 12 has Python 3.11. It exits with 0 if the rank has left by the
last exit function. With --late, it imports its stand-in for mpi4py after it has opened the store.
"""

import atexit
import os
import sys
import tempfile
from importlib import import_module
from pathlib import Path


@atexit.register  # Before the import, so that it runs after the store's.
def check():
    try:
        store.down_ranks()
    except holdfast.Closed:
        os._exit(0)


import holdfast  # noqa: E402

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "mpi4py").mkdir()
    for name in ("__init__.py", "MPI.py"):
        Path(folder, "mpi4py", name).touch()
    sys.path.insert(0, folder)
    if "--late" not in sys.argv:
        import_module("mpi4py.MPI")
    store = holdfast.open()
    import_module("mpi4py.MPI")
raise SystemExit(3)
