"""A job in which one range loses its last holders during a fill."""

from place import until

KEY = "k/0"


def stock(store):
    for start in range(0, 600, 20):
        store.put_many([(f"b/{index}", bytes(100_000)) for index in range(start, start + 20)])


def launch(job):
    """Returns the holders of KEY, and a rank that is none of them."""
    ranks = job.launch(10, domains=5, wired=True, copies=3)
    assert ranks[0](stock) is None
    holders = job.holders(KEY)
    return holders, ranks[min(set(range(10)) - set(holders))]


def lose_holders(job, holders):
    def states():
        return [each["state"] for each in job.locate(KEY)["holders"]]

    first, *survivors = holders
    for node in survivors:
        job.shape(node, 4)
    job.launched[first].kill()
    until(lambda: "filling" in states(), "a fill")
    for node in survivors:
        job.launched[node].kill()
    until(lambda: states() == ["filling"] * 3, "a list without holders")
