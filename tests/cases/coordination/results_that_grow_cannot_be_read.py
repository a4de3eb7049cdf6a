"""If a ledger's first results are small and its later ones large, `results` fails at every repeat.

It asks for 512 MiB at once, over links of 1 Gbit/s. With --control the large results come first.
"""
# Needs: root.

import time

from lab import CONTROL, MiB, run

TASKS = 1024
SECONDS = 20  # The link carries all results in under 5 s.


def fill(store, begins_large):
    ledger, flooded = store.ledger("tiles", TASKS), b"w" * MiB
    for task in ledger:
        task.finish(flooded if (task.index >= TASKS // 2) != begins_large else b"")
    return ledger.progress()


def count_results(store):
    import holdfast

    results, count = store.ledger("tiles", TASKS).results(), 0
    end = time.monotonic() + SECONDS
    while count < TASKS and time.monotonic() < end:
        try:
            next(results)
            count += 1
        except holdfast.Unavailable:
            pass
    return count


def scenario(lab):
    rank = lab.launch(8, wired=True, memory="1G")[0]
    assert (got := rank(fill, CONTROL)) == TASKS, got
    for node in range(8):
        lab.shape(node, 1000)
    count = rank(count_results)
    print(f"read {count} of {TASKS} results")
    return count < TASKS and f"the results could not be read in {SECONDS} s"


if __name__ == "__main__":
    run(scenario)
