"""A masked Dask array is stored with OK, and its masked elements come back as data.

The same array, once computed, is refused. It holds for `put_array`, and a checkpoint's `put` and
`put_fields`.

Promise: __init__.py ("refuses pointers and masked elements").
With --control the array is computed first, which gives NumPy's masked array.
Needs: NumPy, Dask.
"""

# Needs: zarr.

import importlib.util

from job import CONTROL, run
from place import give_up

PUTS = {
    "put_array": "store.put_array('depth', depth); store.get_array('depth').tolist()",
    "checkpoints.put": "saved.put(1, 0, depth); saved.get(1, 0).tolist()",
    "put_fields": "saved.put_fields(2, 0, {'h': depth}); saved.get_field(2, 0, 'h').tolist()",
}


def scenario(job):
    rank = job.ranks(3)[0]
    rank.must("import dask.array; saved = store.checkpoints('model')")
    rank.must("raw = dask.array.from_array(numpy.array([1.0, -999.0, 3.0, 4.0]), chunks=2)")
    rank.must("depth = dask.array.ma.masked_equal(raw, -999.0)")
    assert rank("depth.compute().tolist()") == [1.0, None, 3.0, 4.0]
    if CONTROL:
        rank.must("depth = depth.compute()")
    wrong = []
    for name, put in PUTS.items():
        print(f"{name}, read back:", got := rank(put))
        assert got == "InvalidArgument" or isinstance(got, list), got
        if isinstance(got, list) and got[1] is not None:
            wrong.append(name)
    return wrong and f"{', '.join(wrong)} stored a masked element as data, with no error"


if not all(map(importlib.util.find_spec, ["numpy", "dask"])):
    give_up("it needs NumPy and Dask")
run(scenario)
