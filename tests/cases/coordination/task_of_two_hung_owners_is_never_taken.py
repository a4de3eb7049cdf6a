"""A task whose first two owners hang is never taken over, and every rank's loop waits for good.

Sixteen ranks keep three copies. Two of them hang in the first task that they get, as on a stale
mount, and one takes the task from the other. Nothing crashes, and fourteen ranks are idle. The
released version gave the task to one of those after another lease.

Promise: docs/ensembles.md (a task is taken over when its owner has neither finished nor renewed it
for `lease` seconds, by a rank that the store could do without).
Control: only the first owner hangs.
"""

import time

from lab import CONTROL, run

SIZE, LEASE, PATIENCE = 16, 1, 20
LEDGER = f"store.ledger('cycle', 1, lease={LEASE})"


def scenario(job):
    ranks = job.launch(SIZE, copies=3, retry_for=30)
    job.until_safe(SIZE)
    hung = ranks[:1] if CONTROL else ranks[:5:4]  # They are in one domain.
    for rank in hung:
        rank.must(f"task = next({LEDGER})")
    idle = [rank for rank in ranks if rank not in hung]
    for rank in idle:
        rank.start(f"sum(task.finish() for task in {LEDGER})")
    end = time.monotonic() + PATIENCE
    endings = [rank.answer(max(0, end - time.monotonic())) for rank in idle]
    if waiting := endings.count("no answer"):
        assert job.status()["verdict"] == "safe"
        return f"{waiting} idle ranks still wait after {PATIENCE} leases, in a store that is safe"
    assert sum(endings) == 1, endings
    return None


if __name__ == "__main__":
    run(scenario)
