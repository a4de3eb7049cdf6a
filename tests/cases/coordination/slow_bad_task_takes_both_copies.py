"""In a job of two nodes, one bad task that outlasts its lease kills both holders of a range.

Each node has four ranks. The task's first owner is slow, and the rank that has the other copy of
its keys is the first to be idle. It takes the task over, though other ranks could have at no risk.
Both crash at the same time, and the keys are lost.

Promise: docs/ensembles.md (a second try waits for a rank that the store could do without, even if
only a lease has run out).
Control: the lease outlasts the task. The same two ranks crash, and nothing is lost.
"""

import time

from job import together
from lab import CONTROL, run, say

KEY = "state"
WORK = f"""
for task in store.ledger("cycle", 1, lease={60 if CONTROL else 1}):
    time.sleep(max(0, crash_at - time.time()))
    os.kill(os.getpid(), 9)
"""


def scenario(job):
    ranks = job.launch(2, per_node=4, domains=2, retry_for=5)
    ranks[0].must(f"_ = store.put({KEY!r}, bytes(32_000_000))")
    job.until_safe(len(ranks))
    numbers = job.holders(KEY)
    holders = [ranks[number] for number in numbers]
    together(holders, f"crash_at = {time.time() + 5}")
    assert together(holders, WORK) == ["process ended"] * 2
    reader = next(rank for rank in ranks if rank not in holders)
    if (got := reader(read := f"len(store.get({KEY!r}).value)")) == "Unavailable":
        say(job.tool("recover", "--accept-old-values", "--dead-ranks", *map(str, numbers)))
        got = reader(read)
    say(job.tool("status").splitlines()[0])
    return got != 32_000_000 and f"one task killed both holders, {numbers}, and a get ends {got}"


if __name__ == "__main__":
    run(scenario)
