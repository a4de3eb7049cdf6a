"""Two crashes stop a job of five nodes for good, though `status` has said SAFE since its last restart.

A rank is killed, so the council shrinks to three seats, and is started again. As soon as the job is
SAFE with all five up, two seats are killed. Control: they are killed once there are five seats.
"""

import time

from lab import CONTROL, run, say, until

KEYS = [f"k{n}" for n in range(40)]


def seats_once_safe(store):
    while True:
        status = store.status(interval=0.001)
        if status["verdict"] == "safe" and status["ranks"]["up"] == 5:
            return status["council"]["seats"]


def count_readable(store):
    return sum(hasattr(each, "version") for each in store.get_many(KEYS))


def scenario(lab):
    ranks = lab.launch(5, domains=3)
    for key in KEYS:
        until(lambda key=key: isinstance(ranks[0]("put", key, b"v"), int), "a put")
    ranks[4].kill()
    until(lambda: lab.status()["council"]["seats"] == 3, "a council of three")
    lab.until_safe(4)
    ranks[3].start(seats_once_safe)
    lab.spawn(4)
    seats = ranks[3].answer()
    assert isinstance(seats, int), seats
    if CONTROL:
        until(lambda: lab.status()["council"]["up"] == 5, "a council of five")
    for rank in ranks[1:3]:  # Each is alone in its domain among the four, and so has a seat.
        rank.process.kill()
    say(f"SAFE with five ranks up and {seats} seats; two ranks are killed")
    end = time.monotonic() + 35
    while (count := ranks[3](count_readable)) != len(KEYS):
        if time.monotonic() > end:
            say(lab.tool("status"))
            return f"{count} of {len(KEYS)} keys are readable 35 s after two crashes"


if __name__ == "__main__":
    run(scenario)
