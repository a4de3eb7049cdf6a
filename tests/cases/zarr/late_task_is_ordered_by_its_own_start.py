"""A task of dask.distributed outlives its client's error, and writes a Zarr array. Its write is
reported wrongly, or the array has a value that no order of the writes gives.

A write that began before the client's later one must raise and keep that one. A write that begins
after it has returned must win, as in any store. With --control the client does not write.
"""

# Needs: zarr.

from job import CONTROL, run

MAKE = """
import asyncio, distributed, zarr

client = distributed.Client(
    n_workers=1, threads_per_worker=2, host="127.0.0.1", dashboard_address=None, memory_limit=0
)

def task(where, path, has_begun):
    import asyncio, holdfast, zarr
    guest = holdfast.attach()

    def wait_for_client():
        guest.put(path + "-waits", b"")
        assert guest.wait(path + "-go", timeout=60)

    class Slow(zarr.storage.WrapperStore):
        async def set(self, key, value):
            await asyncio.to_thread(wait_for_client)
            await self._store.set(key, value)

    array = zarr.open_array(Slow(where) if has_begun else where, mode="r+")
    if not has_begun:
        wait_for_client()
    try:
        array[:] = 1
        return "ok"
    except holdfast.Conflict:
        return "Conflict"

def race(path, has_begun):
    array = zarr.create_array(store.zarr(path), shape=(4,), chunks=(4,), dtype="i4")
    late = client.submit(task, store.zarr(path), path, has_begun)
    try:
        client.gather([client.submit(lambda: 1 / 0), late])
    except ZeroDivisionError:
        assert store.wait(path + "-waits", timeout=60)
        if not is_control:
            array[-1] = 2
    store.put(path + "-go", b"")
    return [late.result(60), array[:].tolist()]
"""


def scenario(job):
    job.ranks(3)
    guest = job.guest()
    guest.must(MAKE, is_control=CONTROL)
    got = [guest("race('before', True)"), guest("race('after', False)")]
    guest.must("client.close()")
    wins = ["ok", [1, 1, 1, 1]]
    expected = [wins if CONTROL else ["Conflict", [0, 0, 0, 2]], wins]
    return got != expected and f"the two tasks gave {got}, not {expected}"


run(scenario)
