"""One program appends a row by xarray and Dask. Another appends while the first still computes. The first gets
Conflict after it has enlarged every variable. It retries, as the manual says, and the dataset has its time
twice, once with a row of NaN that nobody wrote.

Promise: docs/zarr.md ("Two appends by xarray: One raises Conflict before it has enlarged any variable",
"Retry the append").

Cause: xarray_hooks.py orders only the resizes. Once all lengths agree the second append passes, and the
first one's write of the shared last chunk is refused, as it would erase the second's row.

In the control the second append waits for the first.
"""

# Needs: zarr.

from job import CONTROL, run

PREPARE = """
import warnings, dask, dask.array, xarray
warnings.simplefilter("ignore")
out = store.zarr("out")

def row(t, values):
    return xarray.Dataset({"v": ("t", values)}, {"t": [t]})

def compute():
    store.put("computes", b"")
    while "may end" not in store:
        time.sleep(0.01)
    return numpy.array([1.0])

def append_slowly():
    row(1, dask.array.from_delayed(dask.delayed(compute)(), (1,), float)).to_zarr(out, append_dim="t")
"""


def scenario(job):
    job.ranks(3)
    slow, quick = job.guest(), job.guest()
    for guest in slow, quick:
        guest.must(PREPARE)
    quick.must("first = xarray.concat([row(-1, [-1.0]), row(0, [0.0])], 't')")
    quick.must("_ = first.to_zarr(out, encoding={'v': {'chunks': (2,)}})")
    slow.start("append_slowly()")
    quick.must("_ = store.wait_version('computes', timeout=50)")
    second = "_ = row(2, [2.0]).to_zarr(out, append_dim='t')"
    refused = [] if CONTROL else [(quick, quick(second), second)]
    quick.must("_ = store.put('may end', b'')")
    refused += [(slow, slow.answer(), "append_slowly()")]
    for guest, outcome, code in refused + [(quick, "Conflict", second)] * CONTROL:
        assert outcome in (None, "Conflict"), outcome
        if outcome:
            guest.must(code)
    found = quick("(d := xarray.open_zarr(out)).t.values.tolist(), d.v.values.tolist()")
    is_right = sorted(found[0]) == [-1, 0, 1, 2] and found[0] == found[1]
    return not is_right and f"the times are {found[0]}, and the values {found[1]}"


run(scenario)
