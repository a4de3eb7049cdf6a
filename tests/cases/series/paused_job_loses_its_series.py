"""A job that is paused for over 5 s counts as ended, so a second store is let into its series of
snapshots. Both then save there and close well, and the next run has the data of only one.

Promise: docs/snapshots.md ("While one store saves there, another that would save there fails in
`open`", docs/snapshots.md) and docs/snapshots.md. The brief's pause of 20 s is an ordinary fault.

It passes if the second store is refused or waits, or if one of the two fails instead of closing
well. The control does not pause the first job. It needs nothing special.
"""

import contextlib
import signal
import time

from saving import CONTROL, main, until

JOB = """
import holdfast, os, time
with holdfast.open(retry_for=60) as store:
    if store.rank == 0: store.put("owner", NAME.encode())
    store.barrier("stored")
    print("OPEN")
    while not os.path.exists(os.environ["ROOT"] + "/end-" + NAME): time.sleep(0.05)
    if store.rank == 0: store.put("result/" + NAME, b"acknowledged")
"""
KEYS = ("owner", "result/first", "result/second")


def scenario(place):
    def start(name):
        program = place.python(f"NAME = {name!r}" + JOB)
        return place.ranks(3, program, **place.saving(dir=f"{place.root}/{name}", timeout=40))

    def has_opened(ranks):
        return all("OPEN" in rank.output() for rank in ranks)

    def is_decided(ranks):
        return has_opened(ranks) or any(rank.poll() is not None for rank in ranks)

    def end(name, ranks):
        place.touch("end-" + name)
        codes = [rank.wait(60) for rank in ranks]
        print(f"the {name} job exits with {codes}; the series has {place.listing()}")
        print(ranks[0].output())
        return not any(codes)

    first = start("first")
    until(lambda: has_opened(first), "the first job")
    for rank in () if CONTROL else first:
        rank.send_signal(signal.SIGSTOP)
    paused = time.time()
    second = start("second")
    with contextlib.suppress(AssertionError):
        until(lambda: is_decided(second), "the second job", 20)
    for rank in first:
        rank.send_signal(signal.SIGCONT)
    print(f"after {time.time() - paused:.1f} s the second job has opened: {has_opened(second)}")
    until(lambda: is_decided(second), "the second job")
    time.sleep(5)  # The first job may notice what has happened.
    closed = {"first": end("first", first), "second": end("second", second)}
    found = dict(zip(KEYS, place.next_run_reads(*KEYS)))
    print("the next run reads", found)
    lost = [name for name, is_well in closed.items() if is_well and not found["result/" + name]]
    assert any(closed.values()), "neither job closed"
    return lost and f"the {lost[0]} job closed well, but the next run has the other store's data"


main(scenario)
