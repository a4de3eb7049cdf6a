"""With Zarr 3.1.2, `store.zarr` raises TypeError, so no Zarr store can be made at all.

Promise: docs/zarr.md, "It needs Zarr 3.1 or later".
With --control it is the newest Zarr for this Python.
Needs: micromamba, which fetches Zarr from conda-forge.
"""

# Needs: zarr.
# Needs: network.

import shutil
import subprocess
import sys

from job import CONTROL, run
from place import give_up

CODE = """
import sys
sys.path.insert(0, packages)
import numpy, zarr
assert zarr.create_array({}, data=numpy.arange(3))[:].tolist() == [0, 1, 2]
try:
    got = zarr.create_array(store.zarr("out"), data=numpy.arange(3))[:].tolist()
except TypeError as error:
    got = str(error)
zarr.__version__, got
"""
ZARR = "zarr>=3.1.3" if CONTROL else "zarr=3.1.2"
PYTHON = "{}.{}".format(*sys.version_info)


def scenario(job):
    create = "micromamba", "create", "-q", "-y", "-c", "conda-forge", "-p", job.root + "/env"
    subprocess.run([*create, f"python={PYTHON}", ZARR], check=True, timeout=170)
    rank = job.launch(3)[0]
    version, got = rank(CODE, packages=f"{job.root}/env/lib/python{PYTHON}/site-packages")
    assert CONTROL or version == "3.1.2", version
    print("with Zarr", version, "writing and reading an array gave:", got)
    return got != [0, 1, 2] and "the store does not work with a Zarr that the manual allows"


if not shutil.which("micromamba"):
    give_up("it needs micromamba")
run(scenario)
