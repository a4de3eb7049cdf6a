"""Two large puts from one slow node stop an urgent repair elsewhere, so keys stay unusable for
over 30 s.
"""

# Needs: root.

import threading
import time

from lab import CONTROL, MiB, put, run, say


def put_at_once(store, keys):
    threads = [threading.Thread(target=put, args=(store, key, 64 * MiB)) for key in keys]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def scenario(job):
    SLOW = 39
    ranks = job.launch(
        40, wired=True, each=lambda r: {"retry_for": 150} if r == SLOW else {}, memory="2GiB"
    )
    # Two neighbouring groups of holders, neither with the slow rank: A loses two nodes, and is copied to B.
    groups = {}
    for n in range(200):
        place = job.locate(f"k{n}")
        holders = [h["rank"] for h in place["holders"]]
        groups.setdefault(frozenset(holders), []).append((f"k{n}", holders, place["closest"]))

    def neighbour(a):
        near = next(r for r in groups[a][0][2] if r not in a)
        return next(g for g in groups if near in g)

    a = next(
        g
        for g in groups
        if SLOW not in g | neighbour(g) and not g & neighbour(g) and neighbour(neighbour(g)) == g
    )
    b = neighbour(a)
    key, holders, _ = groups[a][0]
    caller = ranks[next(r for r in range(39) if r not in a | b)]
    for each in groups[a]:
        assert caller(put, each[0], 8 * MiB)[0] == "ok"
    job.shape(SLOW, 14)
    keys = list({each[1][0]: each[0] for each in groups[b]}.values())[: 1 if CONTROL else 2]
    ranks[SLOW].start(put_at_once, keys)
    say(f"rank {SLOW}, on 14 Mbit/s, puts {len(keys)} x 64 MiB to the holders {sorted(b)}")
    for _ in range(10):  # Until both are under way, which shuts out any other block.
        time.sleep(1)
        if (other := caller(put, groups[b][-1][0], MiB))[0] != "ok":
            break
    say("a healthy rank's put of 1 MiB to those holders:", other)
    for r in holders[2:]:
        ranks[r].kill()
    killed = time.monotonic()
    say(f"killed ranks {holders[2:]}, 2 nodes of 40; they held {key} with {holders[:2]}")
    time.sleep(1)
    while (how := caller(put, key, 8))[0] != "ok" and time.monotonic() < killed + 100:
        pass
    took = time.monotonic() - killed
    say(f"a small put of {key}: {how}, {took:.1f} s after the kill")
    if took > 30:
        return f"a key on healthy nodes was unusable for {took:.0f} s after 5% of the nodes died"


if __name__ == "__main__":
    run(scenario)
