"""One crash loses a range, after short pauses of the ranks that keep only its log.

Two of a range's three holders are paused, and no other node has room for it. So two ranks keep its
log, which lets the holders catch up on erases. Those ranks pause for a moment, 35 times, and
keys are erased meanwhile. Then the third holder dies, and the two wake. Every rank but one runs,
and none has lost a byte, but a value that nobody has touched is gone for good.

Promise: docs/guarantees.md (any two crashes; all returns if ranks were only paused).
--control has only five short pauses.
"""

import time

from lab import CONTROL, run, say
from place import until
from thin import CROWD

KEY, SIZE, NODES = "state", 32_000_000, 11
PAUSES = 35
PATIENCE = 30


def read(store):
    import holdfast

    try:
        item = store.get(KEY)
    except holdfast.Error as error:
        return type(error).__name__
    return "the value" if item and item.value == b"v" * SIZE else "absent or wrong"


def scenario(job):
    ranks = job.launch(NODES, domains=NODES, copies=3)
    doomed, *sleepers = holders = job.holders(KEY)
    names = (f"small/{n}" for n in range(2000))
    own_range = job.locate(KEY)["range"]
    neighbours = (name for name in names if job.locate(name)["range"] == own_range)
    small = [next(neighbours) for _ in range(PAUSES)]
    ranks[doomed].must(f"for key in {small}: store.put(key, b'small')")
    assert isinstance(ranks[doomed](f"store.put({KEY!r}, b'v' * {SIZE})"), int)
    job.until_safe(NODES)
    for node in set(range(NODES)) - set(holders):
        ranks[node].must(CROWD)
    time.sleep(2)

    def is_without(nodes):
        return not set(nodes) & set(job.holders(KEY))

    for node in sleepers:
        ranks[node].pause()
    until(lambda: is_without(sleepers), "a list without the paused holders")
    for index, key in enumerate(small):
        until(lambda key=key: ranks[doomed]("erase", key) in (True, False), "an erase")
        if CONTROL and index >= 5:
            continue
        log_keepers = job.holders(KEY)[1:]
        for node in log_keepers:
            ranks[node].pause()
        until(lambda nodes=log_keepers: is_without(nodes), "their replacement")
        for node in log_keepers:
            ranks[node].resume()
        until(lambda: ranks[doomed]("len(store.down_ranks())") == 2, "their return", 100)
    say("before the crash, the list is", job.holders(KEY))

    ranks[doomed].kill()
    for node in sleepers:
        ranks[node].resume()
    reader, end = ranks[sleepers[0]], time.monotonic() + PATIENCE
    while (got := reader(read)) not in ("the value", "Lost") and time.monotonic() < end:
        time.sleep(0.5)
    if got == "the value":
        return None
    until(lambda: job.status()["ranks"]["up"] == NODES - 1, "the holders' return")
    say(job.tool("recover", "--dead", f"n{doomed}", "--timeout", "5"))
    got = reader(read)
    return got != "the value" and f"only n{doomed} has died, and a get ends {got}"


if __name__ == "__main__":
    run(scenario)
