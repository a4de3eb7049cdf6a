"""A rank that is suspended for a cut link never gets through a barrier once the others have called
close, and the job never closes.

One link between two of six nodes is cut, so one end is suspended; its own calls work. The others
finish, and it has one more step, with a barrier. That opens "once every rank has arrived, is down or
has called close". With --control no link is cut.
"""

# Needs: root.

import time

from lab import CONTROL, run, say, timed


def work(store):
    store.put_many((f"key{store.rank}/{n}", bytes(20000)) for n in range(60))
    return store.down_ranks()


def close(store):
    return timed(store.close)


def last_step(store):
    before = timed(store.put, "result", b"x")
    return before, timed(store.barrier, "last", 40), timed(store.get, "result"), store.down_ranks()


def scenario(job):
    ranks = job.launch(6, domains=3, wired=True)
    late = 2
    if not CONTROL:
        one, two = job.holders("key0/0")[:2]
        for node, other in ((one, two), (two, one)):
            chain = f"type filter hook input priority 0; ip saddr 10.9.0.{other + 1} drop;"
            job.hosts[node].nft(f"table ip cut {{ chain input {{ {chain} }}; }}\n")
        end = time.monotonic() + 20
        while not (down := [rank(work) for rank in ranks][0]):
            assert time.monotonic() < end, "nobody was suspended"
        (late,) = down
    for r, rank in enumerate(ranks):
        if r != late:
            rank.start(close)
    time.sleep(1)
    put, barrier, get, down = ranks[late](last_step)
    say(f"rank {late}: put {put}, barrier {barrier}, get {get}, down {down}")
    assert put[0] == "ok"
    if barrier[0] != "ok":
        return f"the barrier ended {barrier} though all others had called close"


if __name__ == "__main__":
    run(scenario)
