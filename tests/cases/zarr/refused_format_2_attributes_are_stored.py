"""In Zarr's format 2, a change of attributes raises Conflict, and is stored all the same.

Promise: C6 and A12 (after Conflict nothing has changed).

Cause: Zarr puts `.zarray` and `.zattrs` side by side, and `MetadataVersions.put` judges each alone. Only
a resize looks at the other document (`_check_resize`). Here `.zarray` is refused, and `.zattrs` is not.

The control uses format 3.
"""

# Needs: zarr.

from job import CONTROL, run

PREPARE = "import warnings, zarr; warnings.simplefilter('ignore')"


def scenario(job):
    job.ranks(3)
    first, second = job.guest(), job.guest()
    for guest in first, second:
        guest.must(PREPARE, form=3 if CONTROL else 2)
    faults = []

    first.must("a = zarr.create_array(store.zarr('a'), shape=(2,), dtype='i4', zarr_format=form)")
    second.must("_ = zarr.open_array(store.zarr('a')).append([1])")
    ended = first("a.attrs['units'] = 'm'")
    found = second("dict(zarr.open_array(store.zarr('a')).attrs)")
    print("array:", ended, found)
    if ended == "Conflict" and found:
        faults.append(f"after Conflict the array has {found}")
    return "; ".join(faults)


run(scenario)
