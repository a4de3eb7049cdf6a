"""Gets for a range that is down fill the places of a guest's batch, so that its other gets fail."""

# Needs: quiet cores.
# In the control a rank makes the batch.

import time

from lab import CONTROL, opened, run


def last_of_batch(store, keys):
    return type(store.get_many(keys)[-1]).__name__


def scenario(job):
    ranks = job.launch(10, domains=5, copies=3)
    holders = job.holders("down")
    healthy = job.key_where("h/", lambda others: not set(others) & set(holders))
    node = job.holders(healthy)[0]
    for rank in holders:
        ranks[rank].pause()
    time.sleep(2)
    reader = ranks[node] if CONTROL else opened([job.spawn(None, node=node)])[0]
    assert reader(last_of_batch, [healthy]) == "NoneType"
    got = reader(last_of_batch, ["down"] * 20_000 + [healthy])
    return got != "NoneType" and f"the get of a key whose holders are all up ended {got}"


if __name__ == "__main__":
    run(scenario)
