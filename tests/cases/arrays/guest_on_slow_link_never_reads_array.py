"""A guest whose link carries an array of 16 MB in 5 s never reads it, however often it repeats.

With --control the same bytes are two arrays of 8 MB, which have no chunks.
"""
# Needs: root.

import time

import numpy

from lab import CONTROL, run

NODES = 8
SECONDS = 30


def fill(store, keys):
    for key in keys:
        store.put_array(key, numpy.random.default_rng().random(2_000_000 // len(keys)))


def unread(store, keys):
    import holdfast

    end, failures = time.monotonic() + SECONDS, 0
    while keys and time.monotonic() < end:
        try:
            assert store.get_array(keys[-1]) is not None
            keys.pop()
        except holdfast.Unavailable:
            failures += 1
    return keys, failures


def scenario(lab):
    keys = ["a", "b"] if CONTROL else ["a"]
    assert lab.launch(NODES, wired=True, memory="256M")[0](fill, keys) is None
    lab.hosts.append(lab.switch.plug(f"port{NODES}"))
    lab.hosts[NODES].connect(f"10.9.0.{NODES + 1}/16")
    guest = lab.spawn(None, node=NODES)
    assert guest.answer() == "open"
    lab.shape(NODES, 25)
    left, failures = guest(unread, keys)
    print(f"{failures} reads ended Unavailable, and these are unread: {left}")
    return left and f"the guest could not read the array in {SECONDS} s"


if __name__ == "__main__":
    run(scenario)
