"""Listing a Zarr group costs as much as all its chunks, and as all other keys of the job.

xarray lists the groups at each append, and once for each pair of groups when it writes a tree.
With --control nothing is added between the two counts.
"""
# Needs: zarr.

from job import CONTROL, run
from traffic import COUNTING

SET_UP = """
import warnings, xarray, zarr
warnings.simplefilter("ignore")
def step(t): return xarray.Dataset({"h": (("t", "x"), numpy.ones((1, 8)))}, coords={"t": [t]})
def append(): step(1).to_zarr(store.zarr("run"), append_dim="t")
tree = xarray.DataTree.from_dict({f"member{i}": step(0) for i in range(8)})
def write_tree(): tree.to_zarr(store.zarr("tree"), mode="w")
step(0).to_zarr(store.zarr("run"))
write_tree()
gauge = zarr.open_group(store.zarr("run"), use_consolidated=False).create_array(
    "gauge", shape=(500, 1000), chunks=(1, 1), dtype="u1", compressors=None, dimension_names=("a", "b"))
"""
FILL = """
for row in range(rows):
    for got in store.put_many((f"run/gauge/c/{row}/{i}", b"1") for i in range(1000)):
        assert not isinstance(got, holdfast.Error)
"""
COUNT = "[*traffic_of(append), *traffic_of(write_tree)]"


def scenario(job):
    job.ranks(6, memory="256MiB")
    guest = job.guest()
    guest.patience = 300
    guest.must(COUNTING + SET_UP)
    before = guest(COUNT)
    guest.must(FILL, rows=0 if CONTROL else 500)
    after = guest(COUNT)
    names = "an append sent", "it received", "a tree of 8 groups elsewhere sent", "it received"
    lines = [f"{name} {a} bytes, then {b}" for name, a, b in zip(names, before, after)]
    print(*lines, sep="\n")
    grown = [line for line, a, b in zip(lines, before, after) if b > 1.5 * a]
    return grown and "with 500,000 chunks in the store, " + "; ".join(grown)


run(scenario)
