"""A thin rank that dies, pauses, leaves or restarts is misjudged, or its old process still writes."""

from job import opened, together
from thin_job import ALL, expect, expect_barrier, expect_down, play


def but(*absent):
    return [rank for rank in ALL if rank not in absent]


def scenario(job):
    ranks = job.start()
    askers = [ranks[0], ranks[18]]
    twin = job.rank(7, timeout=1).answer()
    expect("a second rank 7 is refused", "has not admitted rank 7" in twin, True)
    storer = job.rank(7, ranks_per_node=6).answer()  # By that count it stores, and rank 9 is thin.
    expect("a storer of another size is refused", storer.startswith("open failed"), True)
    stranger = job.rank(9, ranks_per_node=6).answer()
    expect("another numbering is refused", "give all ranks the same" in stranger, True)

    ranks[7].must("claim = next(store.ledger('tasks', 1, lease=None))")
    ranks[7].kill()
    expect_down(askers, [7], within=2)
    expect("its task", ranks[13]("[c.finish() for c in store.ledger('tasks', 1, None)]"), [True])
    expect_barrier(ranks, "killed", but(7))
    [ranks[7]] = opened([job.rank(7)])
    expect_down(askers, [], within=2)
    expect_barrier(ranks, "restarted", ALL)

    ranks[3].pause()
    expect_barrier(ranks, "paused", but(3))
    ranks[3].resume()
    expect_down(askers, [], within=3)

    old = ranks[3]
    old.pause()
    expect_down(askers, [3], within=6)
    [ranks[3]] = opened([job.rank(3)])
    ranks[3].must("store.put('key', b'new'); None")
    old.start("store.put('key', b'old')")
    old.resume()
    expect("a replaced rank's put", old.answer(), "Closed")
    expect("the key", ranks[0]("store.get('key').value"), b"new")
    expect_barrier(ranks, "replaced", ALL)

    ranks[12].must("store.leave()")
    expect_down(askers, [12], within=2)
    for rank in ranks[5:10]:
        rank.kill()
    expect_down(askers, [5, 6, 7, 8, 9, 12], within=3)
    left = but(5, 6, 7, 8, 9, 12)
    expect_barrier(ranks, "node lost", left)
    expect("closes", together([ranks[r] for r in left], "store.close(20)"), [None] * len(left))


play(scenario)
