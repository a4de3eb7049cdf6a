"""Healthy ranks fall silent, one after the other, if many keys were written while they were fillers.

One holder of a range dies, and the other two pause before its replacement has the rows. The range's
new members take some millions of small keys. When the holders wake, the leading new member stops
answering and is suspended, then the next one, and calls to all of their ranges stall meanwhile.

Promise: docs/guarantees.md (re-replication does not take down survivors), docs/recovery.md (a node
that is only busy stays).
--control writes the same keys before the first crash, and not during the fill.
Needs root, ip, tc, nsenter, libxxhash and 3 GB.
"""

# Needs: root.
# Needs: quiet cores.

import ctypes
import itertools
import time

from lab import CONTROL, get, run, say, timed
from place import until
from unfilled import KEY, stock

NODES = 9
NEW_KEYS = 6_000_000
BATCH = 10_000


def keys_in(wanted, prefix):
    """Keys of one range, so that a small job has as many in it as a far larger store would."""
    digest = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    digest.restype = ctypes.c_uint64
    keys = (b"%s/task-%09d" % (prefix, number) for number in itertools.count())
    return (key for key in keys if digest(key, len(key)) % NODES == wanted)


def write_keys(store, wanted, count):
    keys = keys_in(wanted, b"ledger/member-%d" % store.rank)
    for _ in range(count // BATCH):
        store.put_many([(key, b"1") for key in itertools.islice(keys, BATCH)])


def watch(store, seconds):
    """Returns the ranks that were down at some time, and the longest wait for a small put."""
    down, longest = set(), 0
    last = began = time.monotonic()
    for number in itertools.count():
        how, _ = timed(store.put, f"probe/{number % 40}", b"x")
        now = time.monotonic()
        longest = max(longest, now - last)
        last = now if how == "ok" else last
        down.update(store.down_ranks())
        if now > began + seconds:
            return down, longest
        time.sleep(0.005)


def scenario(job):
    ranks = job.launch(NODES, domains=3, wired=True, copies=3, memory="3GiB")
    assert ranks[0](stock) is None
    first, *sleepers = holders = job.holders(KEY)
    wanted = job.locate(KEY)["range"]
    assert job.locate(next(keys_in(wanted, b"any")).decode())["range"] == wanted

    def members():
        return {each["rank"]: each["state"] for each in job.locate(KEY)["holders"]}

    def write_all():
        writers = [ranks[r] for r in range(NODES) if r not in holders and r not in members()][:3]
        for writer in writers:
            writer.start(write_keys, wanted, NEW_KEYS // len(writers))
        assert [writer.answer(150) for writer in writers] == [None] * len(writers)
        say(f"{NEW_KEYS} keys are written")

    if CONTROL:
        write_all()
    for node in sleepers:
        job.shape(node, 4)  # So the copy takes some seconds.
    ranks[first].kill()
    until(lambda: "filling" in members().values(), "a fill")
    for node in sleepers:
        ranks[node].pause()
        job.shape(node, None)
    until(lambda: list(members().values()) == ["filling"] * 3, "a list without holders")
    if not CONTROL:
        write_all()
    time.sleep(3)
    fillers = set(members())
    watcher = ranks[min(set(range(NODES)) - fillers - set(holders))]
    assert watcher("set(store.down_ranks())") == set(holders)

    watcher.start(watch, 35)
    for node in sleepers:
        ranks[node].resume()
    down, longest = watcher.answer()
    healthy = sorted(down - set(holders))
    say(f"the fillers were {sorted(fillers)}; the longest stall was {longest:.2f} s")
    old_key = next(key for n in range(600) if job.locate(key := f"b/{n}")["range"] == wanted)
    reads = [watcher(get, old_key)[0] for _ in range(3)]
    say(f"35 s after the holders woke, gets of an old key end {reads}")
    if healthy or "ok" not in reads:
        return f"healthy ranks {healthy} were suspended, and puts stalled for {longest:.1f} s"
    return None


if __name__ == "__main__":
    run(scenario)
