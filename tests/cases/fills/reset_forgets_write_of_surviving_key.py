"""A reset that keeps a key still ends its writes that are under way, and they cannot be settled."""

# Needs: root.
# The writer is cut off, so that its add is Unknown when the reset comes. The control has no reset.

from lab import CONTROL, get, put, run, timed
from place import until
from unfilled import KEY, launch, lose_holders, stock  # noqa: F401 - the ranks run stock.


def add(store):
    import holdfast

    try:
        return store.add(KEY, 1) and None
    except holdfast.Unknown as error:
        return error.ticket


def settle(store, ticket):
    return timed(store.settle, ticket)[0]


def scenario(job):
    holders, _ = launch(job)
    lose_holders(job, holders)
    job.tool("recover", "--dead", *(f"n{node}" for node in holders))
    node = max(set(range(10)) - {*holders, *job.holders(KEY)})
    writer = job.launched[node]
    until(lambda: writer(get, KEY)[0] == "Lost", "the loss")
    assert writer(put, KEY, 8)[0] == "ok"
    job.lose(node, 100)
    assert (ticket := writer(add))
    if not CONTROL:
        print(job.tool("recover", "--reset-lost"))
    job.lose(node, 0)
    until(lambda: writer(settle, ticket) != "Unknown", "an answer")
    assert job.tool("get", KEY)[1:] == "v" * 7
    got = writer(settle, ticket)
    return got != "ok" and f"the key was kept, but the settle of its add ended {got}"


if __name__ == "__main__":
    run(scenario)
