"""A put of a block that ended Unavailable takes effect, or a get returns other bytes than the last put's.

Ranks and guests write keys of their own on links that are too slow for them, so most puts fail with
their uploads under way. After a failure a writer repeats the put, puts bytes that differ only in the
middle, erases the key or leaves it. It spoils its buffer after each call. Others read all keys.
Meanwhile ranks and guests are paused or killed, or leave. Each call is recorded, and judged at the end.

Promise: docs/api.md (Unavailable; a put's transfer stores nothing) and docs/guarantees.md.
Optional arguments: a seed, the blocks' MiB, the links' Mbit/s, and a number of whole copies.
Needs: root and tc.
"""

# Needs: root.

import collections
import glob
import itertools
import json
import math
import os
import random
import struct
import sys
import threading
import time

from lab import MiB, run, say
from place import check_answers

NODES, PER_NODE, GUESTS, THREADS, KEYS, SECONDS = 8, 2, 4, 2, 2, 20
TAG = struct.Struct("q")
ABSENT, SPOILT = 0, -1
Call = collections.namedtuple("Call", "op key tag began ended how version")


def block(tag, size):
    value = bytearray(b"v") * size
    TAG.pack_into(value, size // 2, tag)
    return value


def tag_of(item):
    if item is None:
        return ABSENT
    (tag,) = TAG.unpack_from(item.value, len(item.value) // 2)
    return tag if block(tag, len(item.value)) == item.value else SPOILT


def record(store, log, op, key, tag, *arguments):
    """The first line stands for the call if its process dies."""
    import holdfast

    call = Call(op, key, tag, time.monotonic(), math.inf, "Unknown", 0)
    os.write(log, json.dumps(call).encode() + b"\n")
    try:
        got = getattr(store, op)(key, *arguments)
        if op == "get":
            call = call._replace(tag=tag_of(got), version=got.version if got else 0)
        elif op != "erase":
            call = call._replace(version=got)
        call = call._replace(how="ok")
    except holdfast.Error as error:
        call = call._replace(how=type(error).__name__)
    call = call._replace(ended=time.monotonic())
    os.write(log, json.dumps(call).encode() + b"\n")
    return call


def write(store, log, name, keys, size, end):
    draw, versions, tags = random.Random(name), collections.Counter(), itertools.count(1)
    call = Call("", "", 0, 0, 0, "ok", 0)
    while time.monotonic() < end and call.how != "Closed":
        op, key, tag, chance = call.op, call.key, call.tag, draw.random()
        if call.how != "Unavailable" or chance < 0.1:
            key = f"{name}/{draw.randrange(KEYS)}"
        if call.how != "Unavailable" or chance < 0.4:
            op, tag = draw.choice(["put", "put", "put_if", "put_if", "erase", "get"]), next(tags)
            if op == "get" and draw.random() < 0.7:
                key = draw.choice(keys)
        if op in ("get", "erase"):
            call = record(store, log, op, key, ABSENT)
        else:
            key = key if key.startswith(f"{name}/") else f"{name}/0"
            value = block(tag, size)
            call = record(store, log, op, key, tag, value, *[versions[key]] * (op == "put_if"))
            value[:] = bytes(size)
        if call.how == "ok":
            versions[key] = call.version
        time.sleep(0.02)


def open_log(root):
    return os.open(f"{root}/calls-{os.getpid()}", os.O_WRONLY | os.O_APPEND | os.O_CREAT)


def begin(store, root, names, *rest):
    for name in names:
        threading.Thread(
            target=write, args=(store, open_log(root), name, *rest), daemon=True
        ).start()


def read_all(store, root, keys):
    log = open_log(root)
    tries = lambda key: (record(store, log, "get", key, ABSENT).how for _ in range(20))  # noqa: E731
    return [key for key in keys if "ok" not in tries(key)]


def leave(store):
    began = time.monotonic()
    store.leave()
    return time.monotonic() - began


def calls_in(root):
    calls = {}
    for path in glob.glob(f"{root}/calls-*"):
        with open(path) as lines:
            for call in (Call(*json.loads(line)) for line in lines):
                calls[path, call.key, call.began] = call
    return list(calls.values())


def wrong_gets(calls):
    """A get needs a write that may have happened, with no other certainly between the two."""
    by_key = collections.defaultdict(list)
    for call in calls:
        by_key[call.key].append(call)
    for key, own in by_key.items():
        writes = [c for c in own if c.op != "get" and c.how in ("ok", "Unknown")]
        writes.append(Call("erase", key, ABSENT, -1, -1, "ok", 0))
        facts = [c for c in own if c.how == "ok"]
        for get in (c for c in facts if c.op == "get"):
            if not any(
                w.tag == get.tag
                and w.began < get.ended
                and (
                    w.how == "Unknown"
                    or w.version == get.version
                    and not any(
                        w.ended < f.began and f.ended < get.began and f.version != w.version
                        for f in facts
                    )
                )
                for w in writes
            ):
                yield f"{get} among {sorted(own, key=lambda c: c.began)}"


def scenario(lab):
    given = [float(word) for word in sys.argv[1:]]
    seed, mib, mbit, copies = given + [1, 4, 60, 0][len(given) :]
    draw = random.Random(seed)
    ranks = lab.launch(NODES, PER_NODE, wired=True, **({"copies": int(copies)} if copies else {}))
    guests = [lab.spawn(None, node=node) for node in range(GUESTS)]
    assert [guest.answer() for guest in guests] == ["open"] * GUESTS
    for node in range(NODES):
        lab.shape(node, mbit)
    writers = ranks[:: 1 if mib < 16 else 4] + guests
    # A caller with one call at a time is treated differently.
    names = [[f"{seed}-{n}-{t}" for t in range(1 + n % THREADS)] for n in range(len(writers))]
    keys = [f"{name}/{k}" for own in names for name in own for k in range(KEYS)]
    end = time.monotonic() + SECONDS
    for writer, own in zip(writers, names):
        assert writer(begin, lab.root, own, keys, int(mib * MiB), end) is None

    def pause(victim):
        victim.pause()
        time.sleep(draw.uniform(0.3, 3))
        victim.resume()

    victims, visitors = draw.sample(ranks, 5), draw.sample(guests, 3)
    faults = [(pause, each) for each in victims[3:] + visitors[2:]]
    faults += [(lambda each: each.kill(), each) for each in victims[:2] + visitors[:1]]
    faults += [(lambda each: each.start(leave), each) for each in (victims[2], visitors[1])]
    for fault, victim in draw.sample(faults, len(faults)):
        time.sleep(draw.uniform(0.5, 2.5))
        fault(victim)
    time.sleep(max(end - time.monotonic(), 0))
    for node in range(NODES):
        lab.shape(node, None)
    leaves = [victims[2].answer(), visitors[1].answer()]
    time.sleep(5)  # Any upload has ended by then.
    stayers = [rank for rank in ranks if rank not in victims[:3]]
    unread = stayers[0](read_all, lab.root, keys)
    calls = calls_in(lab.root)
    counts = collections.Counter((call.op, call.how) for call in calls)
    say(sorted(counts.items()), "leaves:", leaves)
    check_answers(list(wrong_gets(calls)))
    assert counts["put", "ok"] and counts["put", "Unavailable"], "the load tested nothing"
    if any(rank.process.poll() is not None for rank in stayers):
        return "a rank crashed"
    if unread or not all(isinstance(seconds, float) for seconds in leaves):
        return f"unreadable: {unread}; the leaves: {leaves}"


if __name__ == "__main__":
    run(scenario)
