"""Adds to keys that a filling primary lacks hold up the rest of their batch until it fails."""

# Needs: root.
# The control has too few of them for that.

import holdfast
from lab import CONTROL, opened, run
from unfilled import KEY, launch, lose_holders, stock  # noqa: F401 - the ranks run stock.


def last_of_batch(store, keys):
    return type(store.batch([holdfast.Call.add(key) for key in keys])[-1]).__name__


def scenario(job):
    holders, rank = launch(job)
    healthy = job.key_where("h/", lambda others: not set(others) & set(holders))
    guest = opened([job.spawn(None, node=job.holders(healthy)[0])])[0]
    lose_holders(job, holders)
    keys = [KEY] * (10 if CONTROL else 20_000) + [healthy]
    got = [caller(last_of_batch, keys) for caller in (rank, guest)]
    return got != ["int"] * 2 and f"a rank's and a guest's add to a healthy key gave {got}"


if __name__ == "__main__":
    run(scenario)
