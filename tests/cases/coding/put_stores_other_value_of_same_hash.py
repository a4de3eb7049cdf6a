"""A put ends OK but stores an earlier put's bytes, if the two have the same size and XXH3-64.

No node fails and no call gives an error. A guest puts two values of 8 MiB under two keys, on links
where the first put takes over 0.4 s. Every rank then gets the first value from the second key. The
values differ in eight bytes. They are built to collide: chance is most unlikely to give such a pair.

Promise: holdfast.h (values hold any bytes) and docs/guarantees.md (a get returns the latest
acknowledged value).
With --control the second value differs in one more byte, so that the hashes differ.
Needs: root and tc. If libxxhash is there, it checks the collision first.
"""

# Needs: root.

import ctypes
import ctypes.util
import time

from colliding import of_one_xxh3
from lab import CONTROL, MiB, run, say

NODES = 8
SIZE = 8 * MiB
MBIT = 200
TRIES = 4


def check_hashes(first, second):
    if name := ctypes.util.find_library("xxhash"):
        xxh3 = ctypes.CDLL(name).XXH3_64bits
        xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
        assert (xxh3(first, SIZE) == xxh3(second, SIZE)) != CONTROL


def put_both(store, n):
    seconds = []
    for name, value in zip(("first", "second"), of_one_xxh3(SIZE, n)):
        began = time.monotonic()
        store.put(f"{name}/{n}", value)
        seconds.append(round(time.monotonic() - began, 2))
        time.sleep(0.1)
    return seconds


def which(store, n):
    first, second = of_one_xxh3(SIZE, n)
    return {first: "first", second: "second"}.get(store.get(f"second/{n}").value, "neither")


def scenario(lab):
    ranks = lab.launch(NODES, wired=True, retry_for=30)
    guest = lab.spawn(None, node=0)
    assert guest.answer() == "open"
    wrong = 0
    for n in range(TRIES):
        check_hashes(*of_one_xxh3(SIZE, n))
        for node in range(NODES):
            lab.shape(node, MBIT)
        seconds = guest(put_both, n)
        assert isinstance(seconds, list), seconds
        for node in range(NODES):
            lab.shape(node, None)
        got = [rank(which, n) for rank in ranks]
        assert set(got) <= {"first", "second", "neither"}, got
        say(f"the puts took {seconds} s, and the second key holds {set(got)}")
        wrong += set(got) != {"second"}
    return wrong and f"{wrong} of {TRIES} puts ended OK and stored another put's value"


if __name__ == "__main__":
    run(scenario)
