"""put_array takes an xarray DataArray for a table if an axis or attribute is named "columns", and
refuses it.

With --control those are named "cols".
"""

# Needs: zarr.

from job import CONTROL, run

PUT = """
try:
    store.put_array("a", xarray.DataArray([[0.5, 1.5]], **labels))
    got = store.get_array("a").tolist()
except TypeError as error:
    got = repr(error)
got
"""


def scenario(job):
    (rank,) = job.ranks(1)
    rank.must("import xarray")
    name = "cols" if CONTROL else "columns"
    got = [rank(PUT, labels=each) for each in ({"dims": ("rows", name)}, {"attrs": {name: 2}})]
    return got != [[[0.5, 1.5]]] * 2 and f"two plain arrays of floats gave {got}"


run(scenario)
