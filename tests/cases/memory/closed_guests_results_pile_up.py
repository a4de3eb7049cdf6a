"""Ranks keep the results of each closed guest's last writes, outside their budget.

Short-lived guests each overwrite the same 3,000 tiny keys, and close. Each rank grows by about
0.1 MB for each of them, until every gateway has served 1,000.
With --control the same writes come from four guests that stay.
"""

import time

from job import opened
from lab import CONTROL, run, say

BUDGET_MIB, BATCHES = 4, 150


def write(store, is_short_lived):
    import holdfast

    calls = [holdfast.Call.put(f"k{n}", b"1") for n in range(3000)]
    for _ in range(BATCHES):
        if is_short_lived:
            with holdfast.attach() as guest:
                guest.batch(calls)
        else:
            store.batch(calls)


def scenario(lab):
    ranks = lab.launch(4, memory=f"{BUDGET_MIB}MiB")
    writers = opened([lab.spawn(None, node) for node in range(4)])
    before = [rank.mib() for rank in ranks]
    for writer in writers:
        writer.start(write, not CONTROL)
    assert [writer.answer() for writer in writers] == [None] * 4
    time.sleep(2)
    growth = [rank.mib() - mib for rank, mib in zip(ranks, before)]
    say(result := f"idle ranks with a budget of {BUDGET_MIB} MiB have grown by {growth} MiB")
    return min(growth) > 32 and result


if __name__ == "__main__":
    run(scenario)
