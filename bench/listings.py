"""Times listings beside other keys, reads of many fields, and large Zarr chunks, on real ranks.

    PYTHONPATH=tests/cases/support:BUILD/python:ZARR_SITE HOLDFAST_BUILD=BUILD \\
        python3 bench/listings.py keys|fields|chunks SIZE

SIZE is a number of other keys, of fields, or of MiB in a dataset.
"""

import importlib
import os
import sys
from typing import Any

# By name, mypy would take it for the module of tests/promises.
job_support = importlib.import_module("job")

TIMING = """
def show(name, work, times=3):
    taken = []
    for _ in range(times):
        began = time.monotonic(); work(); taken.append(time.monotonic() - began)
    print(f"{name:24}", *(f"{each:8.4f}" for each in taken), "s", file=sys.stderr, flush=True)
import sys, warnings, xarray, zarr
warnings.simplefilter("ignore")
"""
DATASETS = """
def step(t): return xarray.Dataset({"h": (("t", "x"), numpy.ones((1, 8)))}, coords={"t": [t]})
tree = xarray.DataTree.from_dict({f"member{i}": step(0) for i in range(30)})
step(0).to_zarr(store.zarr("run"))
zarr.open_group(store.zarr("run"), use_consolidated=False).create_array(
    "gauge", shape=(10**5, 1000), chunks=(1, 1), dtype="u1", dimension_names=("a", "b"))
def put_ten(): store.put_many((f"few/{n}", b"") for n in range(10))
def fill(rows):
    for row in range(rows):
        store.put_many((f"run/gauge/c/{row}/{i}", b"1") for i in range(1000))
"""
LISTINGS = """
put_ten()
show("scan of 10", lambda: [*store.scan("few/")])
show("put and erase 10", lambda: (put_ten(), store.erase_prefix("few/").wait()))
show("append", lambda: step(1).to_zarr(store.zarr("run"), append_dim="t"), slow)
show("tree of 30", lambda: tree.to_zarr(store.zarr("tree"), mode="w"), 1)
"""
FIELDS = """
saved = store.checkpoints("model", parts=2)
saved.resume_alone()
state = {f"model.layers.{i}.attention.weight": numpy.ones(each, "f4") for i in range(count)}
show("put_fields", lambda: [saved.put_fields(1, part, state) for part in (0, 1)], 1)
show("get_fields", lambda: [saved.get_fields(1, part) for part in (0, 1)], 2)
some = [*state][:1000]
show("1000 by part", lambda: [saved.get_field(1, p, name) for p in (0, 1) for name in some], 1)
show("1000 by turns", lambda: [saved.get_field(1, p, name) for name in some for p in (0, 1)], 1)
"""
CHUNKS = """
import dask.array
h = dask.array.random.default_rng(1).random(size << 17)
show("to_zarr", lambda: xarray.Dataset({"h": ("x", h)}).to_zarr(store.zarr("out"), mode="w"), 1)
show("read", lambda: xarray.open_zarr(store.zarr("out")).h.sum().compute(), 1)
"""


def processor_seconds(ranks: list[Any]) -> float:
    stats = [open(f"/proc/{rank.process.pid}/stat").read().split() for rank in ranks]  # noqa: SIM115
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def scenario(job: Any) -> None:
    subject, size = sys.argv[1], int(sys.argv[2])
    ranks = job.ranks(6, memory="2GiB")
    guest = job.guest()
    guest.patience = 900
    guest.must(TIMING)

    def timed(name: str, code: str) -> None:
        before = processor_seconds(ranks)
        guest.must(code, size=size)
        print(f"{name:24} {processor_seconds(ranks) - before:8.2f} core-seconds", flush=True)

    if subject == "keys":
        guest.must(DATASETS + LISTINGS, slow=3)
        timed("new keys", "fill(size // 1000)")
        timed("overwrite a million", "fill(1000)")
        guest.must(LISTINGS, slow=1)
        timed("scan of all", "count = sum(1 for _ in store.scan())")
        timed("erase a ninth", 'count = store.erase_prefix("run/gauge/c/2").wait()')
        timed("erase the rest", 'count = store.erase_prefix("run/").wait()')
    elif subject == "fields":
        guest.must(FIELDS, count=size, each=64 if size > 100 else 1 << 23)
    else:
        guest.must(CHUNKS, size=size)


job_support.run(scenario)
