"""With max_crashes=1, a sound task is set aside as failed after its owner, a guest, was cut off for
1 to 4 s while it waited for the task's input. The guest lives on, and gets that input.

Whether one cut does it depends on TCP's timers, so eight guests have a ledger and a cut each.

Promise: docs/ensembles.md and ensemble.h (only crashes fail a task); bug 1170 is the same fault,
and counts as fixed.
With --control the guests are paused for as long instead.
Needs: root, ip.
"""

# Needs: root.

import threading
import time

from lab import CONTROL, opened, run, timed

RANKS = 5
CUTS = [1.0, 1.3, 1.9, 2.2, 2.5, 3.2, 3.6, 4.0]
inputs = []


def ledger(store, number):
    return store.ledger(f"tasks/{number}", 1, lease=1, max_crashes=1)


def claim_and_wait(store, number):
    def wait():
        inputs.append(store.wait(f"input/{number}", 0, 60).value)

    task = next(ledger(store, number))
    threading.Thread(target=wait, daemon=True).start()
    return task.index


def input_received(store):
    end = time.monotonic() + 20
    while not inputs and time.monotonic() < end:
        time.sleep(0.05)
    return inputs


def finish_all(store, number):
    return timed(lambda: [task.finish() for task in ledger(store, number)])[0]


def scenario(job):
    job.wire(RANKS + len(CUTS))
    rank = job.launch(RANKS, retry_for=60)[0]
    guests = opened([job.spawn(None, RANKS + number) for number in range(len(CUTS))])
    for number, guest in enumerate(guests):
        assert guest(claim_and_wait, number) == 0

    def plug(number, where):
        job.switch.ip(f"link set port{RANKS + number} {where}")

    time.sleep(0.2)
    for number, guest in enumerate(guests):
        guest.pause() if CONTROL else plug(number, "nomaster")
    began = time.monotonic()
    for number, guest in enumerate(guests):
        time.sleep(max(began + CUTS[number] - time.monotonic(), 0))
        guest.resume() if CONTROL else plug(number, "master hub")

    for number, guest in enumerate(guests):
        assert isinstance(rank("put", f"input/{number}", b"input"), int)
        assert (got := guest(input_received)) == [b"input"], got
    time.sleep(3)
    ends = {cut: rank(finish_all, number) for number, cut in enumerate(CUTS)}
    print("the loop over each ledger, by the seconds that its guest was away:", ends)
    assert set(ends.values()) <= {"ok", "TaskFailed"}
    failed = [*ends.values()].count("TaskFailed")
    return failed and f"nobody has crashed, and {failed} of {len(CUTS)} tasks have failed"


if __name__ == "__main__":
    run(scenario)
