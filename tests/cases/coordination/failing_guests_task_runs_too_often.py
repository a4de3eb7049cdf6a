"""A task that makes its guests fail runs in more of them than `max_crashes`. In release 0.6.0 it does not.

Promise: ensemble.h (a task is set aside "once `count` of its owners have crashed, or exited without
close").
With --control the guests end by `os._exit`.
"""

from saving import CONTROL, HOLDFAST, main

LEDGERS, GUESTS = 6, 6
WORKER = f"""
import holdfast, os, sys
with holdfast.attach() as store:
    for task in store.ledger(sys.argv[1], 1, lease=4):
        print("RAN", task.index)
        if {CONTROL}: os._exit(1)
        raise ArithmeticError
"""


def scenario(place):
    place.ranks(5, [HOLDFAST, "serve"])
    crews = [
        [place.start([*place.python(WORKER), str(name)], retry_for=60) for _ in range(GUESTS)]
        for name in range(LEDGERS)
    ]
    assert all(guest.wait(120) == 1 for crew in crews for guest in crew)
    runs = [sum("RAN 0" in guest.output() for guest in crew) for crew in crews]
    print("runs of each task:", runs)
    assert min(runs) >= 2
    return max(runs) > 2 and f"a task failed {max(runs)} guests, though the limit is 2"


main(scenario)
