"""A program has one object for a Zarr array, and asks `"x" in group` before it appends. The append succeeds,
and overwrites the row that another program has appended since the array was opened.

Promise: A12 and docs/zarr.md (no data is silently overwritten; an outdated shape raises Conflict). The
manual excepts only a second opening, a listing and a consolidation, and this program does none.

Cause: `in` gets the member's metadata and drops it, and `MetadataVersions.get` notes that as seen.
With --create the trigger is a `create_array` that fails as the array exists.

The control leaves the test out.
"""

# Needs: zarr.

import sys

from job import CONTROL, run

CREATE = """
try:
    group.create_array("x", shape=(1,), dtype="i4")
except ValueError:
    pass
"""


def scenario(job):
    job.ranks(3)
    first, second = job.guest(), job.guest()
    first.must("""
import zarr
group = zarr.create_group(store.zarr("out"))
x = group.create_array("x", data=numpy.array([1]), chunks=(1,))""")
    second.must("import zarr; _ = zarr.open_array(store.zarr('out'), path='x').append([2])")
    if not CONTROL:
        first.must(CREATE if "--create" in sys.argv else "assert 'x' in group")
    ended = first("x.append([3])")
    rows = second("zarr.open_array(store.zarr('out'), path='x')[:].tolist()")
    print("the append, and the rows:", ended, rows)
    return 2 not in rows and f"2 and 3 were both appended, and the array is {rows}"


run(scenario)
