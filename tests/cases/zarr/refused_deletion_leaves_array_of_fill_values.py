"""`del group["x"]` in a consolidated group raises Conflict, as another program has set an attribute of the
group. But the array's chunks are gone, and the group still lists it, so it now reads as fill values.

Promise: C6 and A12 (after Conflict nothing has changed), and B2 as Zarr's users see it.

Cause: Zarr calls `delete_dir`, which checks nothing, and only then puts the group's metadata, which
`MetadataVersions.put` refuses. So the consolidated copy outlives the array. With a directory of files the
deletion succeeds, and the group no longer lists the array.

In the control nobody else changes the group.
"""

# Needs: zarr.

from job import CONTROL, run

PREPARE = "import warnings, zarr; warnings.simplefilter('ignore')"


def scenario(job):
    job.ranks(3)
    first, second = job.guest(), job.guest()
    for guest in first, second:
        guest.must(PREPARE)
    first.must("""
zarr.create_group(store.zarr("out")).create_array("x", data=numpy.array([1, 2]))
zarr.consolidate_metadata(store.zarr("out"))
group = zarr.open_group(store.zarr("out"))""")
    if not CONTROL:
        second.must("zarr.open_group(store.zarr('out')).attrs['title'] = 'flood'")
    ended = first("del group['x']")
    found = second("x = zarr.open_group(store.zarr('out'), mode='r').get('x'); x and x[:].tolist()")
    print("the deletion, and the array after it:", ended, found)
    return found != ([1, 2] if ended else None) and f"after {ended}, [1, 2] reads as {found}"


run(scenario)
