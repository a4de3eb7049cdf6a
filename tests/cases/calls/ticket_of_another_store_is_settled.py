"""settle answers for the ticket of another store with the result of a write of its own, if both are
of the same rank and were the same call in order.

Two jobs run the same program, and rank 0's first write ends Unknown in both, as the others are
paused. holdfast.h says that another store's ticket is InvalidArgument. With --control one job makes
a call more before its write.
"""

import time

from lab import CONTROL, run, say


def add(store, amount, looks):
    import holdfast

    for _ in range(looks):
        store.batch([holdfast.Call.get("count")])
    try:
        return store.add("count", amount)
    except holdfast.Unknown as error:
        return "Unknown", error.ticket


def settle(store, ticket):
    import holdfast

    try:
        return store.settle(ticket)
    except holdfast.Error as error:
        return type(error).__name__


def scenario(job):
    jobs = [job.launch(3, dir=f"{job.root}/{name}") for name in "ab"]
    for ranks in jobs:
        for rank in ranks[1:]:
            rank.pause()
    time.sleep(0.05)
    jobs[0][0].start(add, 111, 0)
    jobs[1][0].start(add, 222, int(CONTROL))
    (_, ticket), (_, other) = (ranks[0].answer() for ranks in jobs)
    for ranks in jobs:
        for rank in ranks[1:]:
            rank.resume()
    time.sleep(3)
    own, foreign = (ranks[0](settle, ticket) for ranks in jobs)
    say(f"tickets {ticket} and {other}; the first gives {own} at home and {foreign} abroad")
    if foreign != "InvalidArgument":
        return f"settle of another store's ticket gave {foreign}"


if __name__ == "__main__":
    run(scenario)
