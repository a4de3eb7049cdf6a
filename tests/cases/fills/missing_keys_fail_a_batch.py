"""Gets of keys that a filling primary lacks fill a batch's places, so that its other gets fail."""

# Needs: root.
# The control asks for too few missing keys to fill them.

from lab import CONTROL, run
from unfilled import KEY, launch, lose_holders, stock  # noqa: F401 - the ranks run stock.


def last_of_batch(store, keys):
    return type(store.get_many(keys)[-1]).__name__


def scenario(job):
    holders, reader = launch(job)
    healthy = job.key_where("h/", lambda others: not set(others) & set(holders))
    lose_holders(job, holders)
    got = reader(last_of_batch, [KEY] * (100 if CONTROL else 20_000) + [healthy])
    return got != "NoneType" and f"the get of a key whose holders are all up ended {got}"


if __name__ == "__main__":
    run(scenario)
