"""Every rank's first task crashes it at the same moment, and the store goes with them.

Control: only one of the tasks is bad.
"""

# Expected to fail: bug 1120.

from job import CONTROL, run, together

SIZE = 8
CLAIM = f"task = next(store.ledger('cycle', {SIZE}))"
RUN = f"os.kill(os.getpid(), 9) if {'task.index == 0' if CONTROL else True} else task.finish()"


def scenario(job):
    ranks = job.ranks(SIZE)
    ranks[0]("put", "key", b"acknowledged")
    job.until_safe(SIZE)
    owners = [rank for rank, got in zip(ranks, together(ranks, CLAIM, 5)) if got is None]
    crashes = together(owners, RUN).count("process ended")
    return job.tool("get", "key")[0] != 0 and f"{crashes} first tries took the store"


run(scenario)
