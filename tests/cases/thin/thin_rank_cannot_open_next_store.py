"""A program that closes its store and opens the next fails in `open` on some thin ranks, with no fault.

Each round, every rank calls `close` and then `open`. In some round a thin rank waits for the whole of
HOLDFAST_TIMEOUT, and fails with "cannot reach the job", naming the ranks of the store that it has just
closed. The other ranks wait for it as long in their first barrier. In many other rounds thin ranks
need 4 s to open.

With --control every rank stores. The race needs a few rounds.
"""

import time

from job import CONTROL, opened, run, together

NODES, WIDTH, TIMEOUT, SECONDS = 4, 10, 12, 40
SIZE = NODES * WIDTH
AGAIN = """
store.close()
try:
    store, error = holdfast.open(), None
except holdfast.Error as failed:
    error = str(failed)
error
"""


def scenario(job):
    settings = {"ranks_per_node": WIDTH, "storers": "all" if CONTROL else 2, "timeout": TIMEOUT}
    ranks = [job.spawn(r, SIZE, f"n{r // WIDTH}", log="off", **settings) for r in range(SIZE)]
    opened(ranks)
    end = time.monotonic() + SECONDS
    for turn in range(40):
        began = time.monotonic()
        errors = {r: got for r, got in enumerate(together(ranks, AGAIN)) if got}
        print(f"round {turn} took {time.monotonic() - began:.1f} s")
        if errors:
            return f"open failed in the ranks {list(errors)}: {errors[min(errors)]}"
        if time.monotonic() > end:
            break
    return None


run(scenario)
