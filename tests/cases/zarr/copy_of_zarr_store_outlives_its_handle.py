"""A copy of a Zarr store in the handle's own process, as xarray and Dask make, writes after the
handle has closed. With --control it is the store itself, of a handle with `retry_for`.
"""

# Needs: zarr.

from job import CONTROL, run


def scenario(job):
    job.ranks(1)
    guest = job.guest()
    guest.must(
        "import copy, zarr; out = zarr.create_array(store.zarr('a'), shape=(4,), dtype='i4')"
    )
    guest.must(f"out = {'out' if CONTROL else 'copy.deepcopy(out)'}; out[:] = 1; store.close()")
    return (late := guest("out[:] = 2")) != "Closed" and f"the late write gave {late or 'OK'}"


run(scenario)
