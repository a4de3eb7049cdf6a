"""Asking a snapshot for its latest checkpoint's number, or a key's size, reads all of the data.

On a snapshot, `latest()` reads and verifies every byte of every part of the newest step, and `steps()`
does so for all kept steps. `stat` and `in` read the whole value, and a ledger's `progress()` all of its
results. So the first call of any script that looks at a saved model reads the model's whole state,
one part after another, though the index has all that these calls need.

Promise: V10 (by the index, readers read little more than is asked) and C10 (`stat` moves no value).
Cause, shown by the bytes that the process reads: `SavedStore::answer` (snapshot/saved_store.cpp) loads
the whole value before it applies an excerpt, even one that wants none of it or only its last bytes.
`Checkpoints::is_readable` makes such a call for each part, as it takes every snapshot for one that
follows a reset.
With --control it asks only for the keys and a small value.
Needs: nothing.
"""

import numpy

import holdfast
from saving import CONTROL, HOLDFAST, main

PARTS = 8
BYTES = 4_000_000  # Of each part.


def bytes_read_by(call):
    def so_far():
        with open("/proc/self/io") as counters:
            return int(counters.read().split()[1])

    before = so_far()
    call()
    return so_far() - before


def scenario(place):
    place.ranks(3, [HOLDFAST, "serve"], **place.saving(memory="200MiB"))
    with holdfast.attach(dir=place.dir, timeout=30, retry_for=30) as store:
        model = store.checkpoints("model", parts=PARTS)
        model.resume(1)
        for part in range(PARTS):
            model.put(1, part, numpy.ones(BYTES, "u1"))
        store.put("small", b"value")
    assert place.tool("serve", "--stop")[0] == 0

    saved = holdfast.open_snapshot(place.saved)
    model = saved.checkpoints("model", parts=PARTS, keep=0)
    read = bytes_read_by((lambda: (list(saved), saved["small"])) if CONTROL else model.latest)
    print(f"read {read} bytes of a snapshot of {PARTS * BYTES}")
    assert model.latest() == 1
    return read > PARTS * BYTES / 4 and f"latest() read {read} bytes to give one number"


main(scenario)
