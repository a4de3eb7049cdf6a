"""Through a read-only handle, `stat`, arrays, checkpoints, ledgers and logs give up after 2 s, though
the store has `retry_for`. With --control the handle may write.
"""

import time

from job import CONTROL, run

BEGIN = f"""
from concurrent.futures import ThreadPoolExecutor
store.put_array("array", [7])
store.checkpoints("model").put(3, 0, [7])
store.log("log").append(b"")
next(store.ledger("tasks", 1)).finish(b"done")
handle = store.confined(read_only={not CONTROL})
"""
READ = """
pool = ThreadPoolExecutor(5)
reads = [
    pool.submit(lambda: handle.stat("array").size),
    pool.submit(lambda: int(handle.get_array("array", 0))),
    pool.submit(lambda: handle.checkpoints("model").latest()),
    pool.submit(lambda: handle.log("log").end()),
    pool.submit(lambda: list(handle.ledger("tasks", 1).results())),
]
"""


def scenario(job):
    (rank,) = job.ranks(1)
    guest = job.guest()
    guest.must(BEGIN)
    rank.pause()
    guest.must(READ)
    time.sleep(3)
    rank.resume()
    got = guest(
        "[repr(read.exception())[:11] if read.exception() else read.result() for read in reads]"
    )
    return got != [8, 7, 3, 1, [(0, b"done")]] and f"the reads gave {got}"


run(scenario)
