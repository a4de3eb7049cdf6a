"""A full store's ranks exceed the manual's bound beyond their budget.

Every rank overwrites and reads blocks of all ranges at once. One node's link is slow, so that it
lags as a follower, pins old values as a reader, and leaves unfinished puts as a writer.
--large has values of 64 MiB for 8, and needs 8 GB. --control slows no link.
"""

# Needs: root.

import sys
import threading
import time

from lab import CONTROL, MiB, put, run, say, timed

VALUE_MIB, BUDGET_MIB = (64, 384) if "--large" in sys.argv else (8, 128)
COPIES = 4
BOUND_MIB = 200 + BUDGET_MIB * 4 // 5 // 10 + (VALUE_MIB - 8) * (COPIES + 6)


def memory(_store, name):
    with open("/proc/self/status") as lines:
        return next(int(line.split()[1]) >> 10 for line in lines if line.startswith(name))


def churn(store, keys, size):
    """Returns the puts that succeeded, and the peak of memory less this program's own."""
    value = bytes([store.rank]) * size
    end, done = time.monotonic() + 10, []

    def write(key):
        while time.monotonic() < end:
            done.append(timed(store.put, key, value)[0])

    def read():
        while time.monotonic() < end:
            for key in keys:
                timed(store.get, key)

    threads = [threading.Thread(target=write, args=(key,)) for key in keys]
    threads.append(threading.Thread(target=read))
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return done.count("ok"), memory(store, "VmHWM") - 2 * size // MiB


def scenario(job):
    filler, *ranks = job.launch(8, wired=True, memory=f"{BUDGET_MIB}MiB", retry_for=3)
    before = [rank(memory, "VmRSS") for rank in ranks]
    keys = list({job.locate(f"k{n}")["range"]: f"k{n}" for n in range(60)}.values())
    for key in keys:
        assert filler(put, key, VALUE_MIB * MiB)[0] == "ok"
    refusals = 0
    for n in range(2000):
        refusals += refusals < 20 and filler(put, f"fill/{n}", MiB)[0] == "Full"
    assert refusals == 20, "the store is not full"
    if not CONTROL:
        job.shape(7, 50 * VALUE_MIB)
    for rank in ranks:
        rank.start(churn, keys, VALUE_MIB * MiB)
    done, peaks = zip(*(rank.answer() for rank in ranks))
    beyond = [peak - was - BUDGET_MIB for peak, was in zip(peaks, before)]
    say(f"{sum(done)} puts; MiB beyond the budget: {beyond}; the bound is {BOUND_MIB}")
    assert sum(done) > 0
    if max(beyond) > BOUND_MIB:
        return f"a rank took {max(beyond)} MiB beyond its budget"


if __name__ == "__main__":
    run(scenario)
