"""With no fault, ranks that begin to follow a log of 48 MB together get no record, however often they repeat.

All links carry 1 Gbit/s. With --control they ask for 100 records at a time.
"""
# Needs: root.

import time

from job import together
from lab import CONTROL, run

RECORDS = 3000
SECONDS = 15


def fill(store):
    log = store.log("outputs")
    for _ in range(RECORDS):
        log.append(b"r" * 16384)
    return log.end()


def gets_a_record(store, asks_for_few):
    import holdfast

    log, end = store.log("outputs"), time.monotonic() + SECONDS
    records = None
    while time.monotonic() < end:
        try:
            records = records or (log.read(0, 100) if asks_for_few else log.follow(0))
            return next(records)[0] == 0
        except holdfast.Unavailable:
            pass
    return False


def scenario(lab):
    ranks = lab.launch(8, 4, wired=True, memory="256M")
    assert ranks[0](fill) == RECORDS
    for node in range(8):
        lab.shape(node, 1000)
    got = together(ranks, f"gets_a_record(store, {CONTROL})")
    assert set(got) <= {True, False}, got
    print(f"{got.count(False)} of {len(got)} ranks got no record in {SECONDS} s")
    return got.count(False) > len(got) / 4 and "the followers never get the log's first record"


if __name__ == "__main__":
    run(scenario)
