"""A put ends OK but stores an earlier put's bytes, if the two have the same size and XXH3-64.

No node fails and no call gives an error. A guest puts two values of 8 MiB under two keys, on links
where the first put takes over 0.4 s. Every rank then gets the first value from the second key. The
values differ in eight bytes. They are built to collide: chance is most unlikely to give such a pair.

Promise: holdfast.h (values hold any bytes) and docs/guarantees.md (a get returns the latest
acknowledged value).
Cause (read; the control shows that the hash decides): KeptBlocks::key_of in
src/transfer/kept_blocks.cpp knows a block by size and digest alone. KeptBlocks::watch keeps a slow
write's value that its receiver did not store, and BlockReceiver::begin goes on from it for any key
and any caller. The receivers between ranks use the same class.
With --control the second value differs in one more byte, so that the hashes differ.
Needs: root and tc. If libxxhash is there, it checks the collision first.
"""

# Needs: root.
# Expected to fail: bug 2058.

import ctypes
import ctypes.util
import random
import time

from lab import CONTROL, MiB, run, say

NODES = 8
SIZE = 8 * MiB
MBIT = 200
TRIES = 4


def pair(seed, collide):
    """XXH3 adds each word to one sum, and the product of its masked halves to another. Where the low
    half equals the mask that product is 0, so two such words of a lane can swap their high halves."""
    first = bytearray(random.Random(seed).randbytes(SIZE))
    first[0:8] = bytes.fromhex("b8fe6c39") + b"left"
    first[64:72] = bytes.fromhex("7c01812c") + b"RITE"
    second = bytearray(first)
    second[4:8], second[68:72] = first[68:72], first[4:8]
    second[1000] ^= not collide
    return bytes(first), bytes(second)


def check_hashes(first, second):
    if name := ctypes.util.find_library("xxhash"):
        xxh3 = ctypes.CDLL(name).XXH3_64bits
        xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
        assert (xxh3(first, SIZE) == xxh3(second, SIZE)) != CONTROL


def put_both(store, n, collide):
    seconds = []
    for name, value in zip(("first", "second"), pair(n, collide)):
        began = time.monotonic()
        store.put(f"{name}/{n}", value)
        seconds.append(round(time.monotonic() - began, 2))
        time.sleep(0.1)
    return seconds


def which(store, n, collide):
    first, second = pair(n, collide)
    return {first: "first", second: "second"}.get(store.get(f"second/{n}").value, "neither")


def scenario(lab):
    ranks = lab.launch(NODES, wired=True, retry_for=30)
    guest = lab.spawn(None, node=0)
    assert guest.answer() == "open"
    wrong = 0
    for n in range(TRIES):
        check_hashes(*pair(n, not CONTROL))
        for node in range(NODES):
            lab.shape(node, MBIT)
        seconds = guest(put_both, n, not CONTROL)
        assert isinstance(seconds, list), seconds
        for node in range(NODES):
            lab.shape(node, None)
        got = [rank(which, n, not CONTROL) for rank in ranks]
        assert set(got) <= {"first", "second", "neither"}, got
        say(f"the puts took {seconds} s, and the second key holds {set(got)}")
        wrong += set(got) != {"second"}
    return wrong and f"{wrong} of {TRIES} puts ended OK and stored another put's value"


if __name__ == "__main__":
    run(scenario)
