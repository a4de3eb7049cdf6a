"""A killed guest's large put keeps its gateway's room for as long as that put's range is down, and
meanwhile the gateway's other guests can neither put nor get a block of a range that serves.

A guest with `retry_for` puts 48 MiB just as all the holders of its key are paused, and is then
killed. Another guest puts and gets 64 KiB under a key that the gateway's own calls reach.

Promise: docs/concepts.md (guests crash at no risk), the manual (a guest that has stopped gives up
its memory).
With --control the same ranks are paused and the guest is killed, but its put has 8 bytes.
Needs: nothing special.
"""

import collections
import time

from job import opened
from lab import CONTROL, MiB, get, put, run, say

NODES = 16
BLOCK = 64 << 10
SECONDS = 15


def work(store, key):
    end, ends = time.monotonic() + SECONDS, []
    while time.monotonic() < end:
        ends += [put(store, key, BLOCK)[0], get(store, key)[0]]
        time.sleep(0.02)
    return dict(collections.Counter(ends))


def scenario(lab):
    ranks = lab.launch(NODES, memory="512MiB")
    doomed, other = opened([lab.spawn(None, node=0, retry_for=3600), lab.spawn(None, node=0)])
    down_key = lab.key_where("down/", lambda holders: 0 not in holders)
    paused = lab.holders(down_key)
    key = lab.key_where("up/", lambda holders: not set(holders) & set(paused))
    assert doomed(put, down_key, 8)[0] == "ok"
    doomed.must(f"value = os.urandom({8 if CONTROL else 48 * MiB})")

    for rank in paused:
        ranks[rank].pause()
    doomed.start("store.put(key, value)", key=down_key)
    assert not doomed.done(2)
    doomed.kill()
    time.sleep(5)

    other.start(work, key)
    own = ranks[0](work, key)
    ends = other.answer()
    say(f"paused: {paused}; the gateway's own calls: {own}; the other guest's: {ends}")
    assert set(own) == {"ok"}
    failed = sum(ends.values()) - ends.get("ok", 0)
    return failed and f"{failed} calls of a guest failed, for a range that serves"


if __name__ == "__main__":
    run(scenario)
