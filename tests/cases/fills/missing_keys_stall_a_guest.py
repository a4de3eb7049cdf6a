"""Gets of keys that a filling primary lacks hold up a guest's other gets until those fail."""

# Needs: root.
# In the control a rank makes the batch.

from lab import CONTROL, opened, run
from unfilled import launch, lose_holders, stock  # noqa: F401 - the ranks run stock.


def last_of_batch(store, key):
    return type(store.get_many([f"k/{index}" for index in range(30_000)] + [key])[-1]).__name__


def scenario(job):
    holders, reader = launch(job)
    healthy = job.key_where("h/", lambda others: not set(others) & set(holders))
    reader = reader if CONTROL else opened([job.spawn(None, node=job.holders(healthy)[0])])[0]
    assert reader(last_of_batch, healthy) == "NoneType"
    lose_holders(job, holders)
    got = reader(last_of_batch, healthy)
    return got != "NoneType" and f"the get of a key whose holders are all up ended {got}"


if __name__ == "__main__":
    run(scenario)
