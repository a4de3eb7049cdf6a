"""After `recover --reset-lost`, one crash loses keys that were acknowledged on three nodes.

A range has lost its old keys, and its three new members take new ones. Two of them pause, and are
replaced. The operator gives up the old keys while the replacements are still being sent the new ones.
Then the third member dies, and the two wake. They had every new key, but throw their copies away.

Promise: docs/recovery.md (a reset empties only the lost keys), docs/guarantees.md (two crashes),
docs/guarantees.md (all returns if ranks were only paused), the manual (no silence makes a rank give
up its copies).
--control runs the same reset only after the two have woken.
Needs root, ip, tc and nsenter.
"""

# Needs: root.

import time

from lab import CONTROL, run, say
from place import until
from unfilled import KEY, lose_holders, stock

NODES = 12
PATIENCE = 20


def value_of(key):
    return key.encode().ljust(100_000, b".")


def write(store, keys):
    for key in keys:
        store.put(key, value_of(key))


def read(store, keys):
    """Counts the answers by their kind."""

    def kind(key, got):
        if isinstance(got, Exception):
            return type(got).__name__
        return "right" if got and got.value == value_of(key) else "absent or wrong"

    kinds = [kind(key, got) for key, got in zip(keys, store.get_many(keys))]
    return {each: kinds.count(each) for each in set(kinds)}


def scenario(job):
    ranks = job.launch(NODES, domains=4, wired=True, copies=3)
    assert ranks[0](stock) is None
    wanted = job.locate(KEY)["range"]
    keys = [key for n in range(700) if job.locate(key := f"new/{n}")["range"] == wanted]
    old_holders = job.holders(KEY)
    lose_holders(job, old_holders)
    job.tool("recover", "--dead", *(f"n{node}" for node in old_holders))

    time.sleep(2)
    doomed, *sleepers = first_list = job.holders(KEY)
    assert ranks[doomed](write, keys) is None
    job.shape(doomed, 4)  # So the copy takes some seconds, as that of a larger range would.
    for node in sleepers:
        ranks[node].pause()
    until(lambda: not set(sleepers) & set(job.holders(KEY)), "their replacements")
    say(f"{len(keys)} keys were acknowledged on {first_list}; the list is now {job.holders(KEY)}")
    if not CONTROL:
        say(job.tool("recover", "--reset-lost", "--timeout", "1"))
    ranks[doomed].kill()
    for node in sleepers:
        ranks[node].resume()

    reader = ranks[min(set(range(NODES)) - {*old_holders, *first_list})]
    until(lambda: set(reader("store.down_ranks()")) == {*old_holders, doomed}, "their return")
    if CONTROL:
        say(job.tool("recover", "--reset-lost"))
    end = time.monotonic() + PATIENCE
    while (got := reader(read, keys)) != {"right": len(keys)} and time.monotonic() < end:
        time.sleep(0.5)
    if got == {"right": len(keys)}:
        return None
    say(job.tool("recover", "--dead", f"n{doomed}", "--timeout", "5"))
    got = reader(read, keys)
    return got != {"right": len(keys)} and f"after one crash, gets of the new keys give {got}"


if __name__ == "__main__":
    run(scenario)
