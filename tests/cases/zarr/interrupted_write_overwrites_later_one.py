"""A Zarr write that has got Ctrl-C during an outage must not go on once the job is back, where it
would overwrite later writes. Only the chunks that were already sent may still be stored.

With --control there is no Ctrl-C and no outage.
"""

# Needs: zarr.

from job import CONTROL, run
from place import until

MAKE = """
import asyncio, signal, sys, traceback, zarr
from zarr.core.sync import sync

async def unfinished():
    return len(asyncio.all_tasks()) - 1

def puts_under_way():
    stacks = map(traceback.extract_stack, sys._current_frames().values())
    return sum({"set_sync", "put"} <= {frame.name for frame in stack} for stack in stacks)

def press_ctrl_c():
    while puts_under_way() < at_once:
        time.sleep(0.01)
    signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

def write():
    threading.Thread(target=press_ctrl_c, daemon=True).start()
    try:
        with zarr.config.set({"async.concurrency": at_once}):
            array[:] = 1
    except KeyboardInterrupt:
        return puts_under_way()

signal.signal(signal.SIGINT, signal.default_int_handler)
array = zarr.create_array(store.zarr("depth"), shape=(500,), chunks=(1,), dtype="i4")
"""
AT_ONCE = 10


def scenario(job):
    ranks = job.ranks(3)
    guest = job.guest(retry_for=600)
    guest.must(MAKE, at_once=AT_ONCE)
    for rank in [] if CONTROL else ranks:
        rank.pause()
    retrying = guest("array[:at_once] = 1; puts_under_way()" if CONTROL else "write()")
    for rank in ranks:
        rank.resume()
    guest.must("array[-1] = 2")
    until(lambda: guest("sync(unfinished())") == 0, "Zarr to be idle", 120)
    last, written = guest("[int(array[-1]), int((array[:] == 1).sum())]")
    if retrying != 0 or last != 2 or written > AT_ONCE:
        return f"{retrying} puts went on, {written} chunks got 1, and a later 2 reads as {last}"
    return None


run(scenario)
