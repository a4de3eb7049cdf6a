"""A storer's pause or death leaves a thin rank's write unknown, makes it twice, or takes it down."""

import time

from job import together
from place import check_answers
from thin_job import ALL, expect, expect_barrier, expect_down, play

ADDS = """
counts, errors, longest, end = [], [], 0, time.monotonic() + 3
while (began := time.monotonic()) < end:
    try:
        counts.append(store.add(f'{name}/{store.rank}'))
    except holdfast.Error as error:
        errors.append(type(error).__name__)
    longest = max(longest, time.monotonic() - began)
counts == list(range(1, store.add(f'{name}/{store.rank}', 0) + 1)), errors, longest
"""


def add_through(name, writers, fault):
    for rank in writers:
        rank.start(ADDS, name=name)
    time.sleep(0.5)
    fault()
    are_right, errors, longest = zip(*(rank.answer() for rank in writers))
    print(f"{name}: the longest call took {max(longest):.3f} s")
    expect(f"errors after a {name}", sum(errors, []), [])
    check_answers([rank for rank, is_right in enumerate(are_right) if not is_right])


def scenario(job):
    ranks = job.start()
    askers = [ranks[1], ranks[18]]
    # Ranks 4 and 9 are idle, and must move all the same.
    add_through("pause", ranks[2:4], ranks[0].pause)
    time.sleep(2)
    expect_down(askers, [0], within=0)
    ranks[0].resume()
    expect_down(askers, [], within=20)
    job.until_safe(8)
    add_through("death", ranks[7:9], ranks[5].kill)
    time.sleep(2)
    expect_down(askers, [5], within=0)
    job.until_safe(7)
    add_through("last death", ranks[7:9], ranks[6].kill)
    expect_down(askers, [5, 6], within=2)
    left = [rank for rank in ALL if rank not in (5, 6)]
    expect_barrier(ranks, "end", left)
    expect("closes", together([ranks[r] for r in left], "store.close(20)"), [None] * len(left))


play(scenario)
