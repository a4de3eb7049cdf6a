"""A first step mixes two starts though no writer of the earlier one lives.

One guest puts part 0 of two and ends. Its successor puts part 1 first. The guest is killed while
its gateway is silent, as when a node is lost, or after its gateway has left. --control only kills it.
"""

import time

from place import until
from procs import CONTROL, run


def guest_on(job, node):
    guest = job.process(node=node)
    guest.must("store = holdfast.attach(retry_for=60)")
    return guest


def scenario(job):
    ranks = job.ranks(5)
    reader, faults = ranks[4], []

    def first_lives(how, node):
        guests = [guest_on(job, node) for _ in range(2)]
        for m, old in enumerate(guests):
            old.must(
                f"saved = store.checkpoints('{how}{m}', 2); saved.latest(); saved.put(1, 0, [1])"
            )
        return guests

    def restart(how, guests):
        for old in guests:
            old.kill()
        time.sleep(2)
        new, mixed = guest_on(job, "n4"), 0
        for m in range(len(guests)):
            new.must(
                f"saved = store.checkpoints('{how}{m}', 2); saved.latest(); saved.put(1, 1, [2])"
            )
            reader.must(f"seen = store.checkpoints('{how}{m}', 2)")
            mixed += reader("seen.latest() and [int(seen.get(1, p)[0]) for p in (0, 1)]") == [1, 2]
        if mixed:
            faults.append(f"{how}: {mixed} of {len(guests)} whole steps mix two starts")

    guests = first_lives("gateway-silent", "n0")
    if not CONTROL:
        ranks[0].pause()
        until(lambda: job.status()["ranks"]["up"] == 4, "rank 0 is down")
    restart("gateway-silent", guests)

    guests = first_lives("gateway-left", "n1")
    if not CONTROL:
        ranks[1]("store.leave()")
    restart("gateway-left", guests)
    return "; ".join(faults)


run(scenario)
