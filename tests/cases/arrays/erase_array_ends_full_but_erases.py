"""While a range has no room for a copy, `del store[key]` of a large array ends Full, though it has
erased the array; and a small put_array over one ends Full, though it has replaced it.

Two of seven ranks are killed, and the programs of three others have used up their `ulimit -d`. The
manual says that such a range serves reads and erases, and that a write which ends Full did not
happen. With --control nobody is short of memory.
"""

import mmap
import resource
import time
from pathlib import Path

from lab import CONTROL, run, say, timed

ARRAYS = [f"array{n}" for n in range(24)]


def crowd(store):
    resource.setrlimit(resource.RLIMIT_DATA, (1 << 30, 1 << 30))
    used = int(Path("/proc/self/statm").read_text().split()[5]) * 4096
    store.own = mmap.mmap(-1, (1000 << 20) - used, mmap.MAP_PRIVATE)


def fill(store, ballast):
    import numpy

    for key in ballast:
        store.put(key, bytes(50_000_000))
    for key in ARRAYS:
        store.put_array(key, numpy.ones(9 << 20, "u1"))


def is_serving(store):
    return all(timed(store.get, f"probe{n}")[0] == "ok" for n in range(60))


def change(store, key, erases):
    import numpy

    assert store.get_array(key).shape == (9 << 20,)
    small = numpy.zeros(3)
    how, _ = timed(store.__delitem__, key) if erases else timed(store.put_array, key, small)
    after = store.get_array(key)
    return how, None if after is None else after.shape


def scenario(job):
    ranks = job.launch(7, memory="1GiB", retry_for=10)
    holders = job.holders("key")
    user = ranks[holders[0]]
    ballast = [job.key_where(f"block{n}/", holders.__eq__) for n in range(4)]
    assert (got := user(fill, ballast)) is None, got
    time.sleep(2)
    for r in set(range(7)) - set(holders):
        assert CONTROL or ranks[r](crowd) is None
    time.sleep(1)
    for r in holders[2:]:
        ranks[r].kill()
    end = time.monotonic() + 30
    while user(is_serving) is not True:
        assert time.monotonic() < end, job.tool("status")
    print(job.tool("status"))
    wrong = []
    for n, key in enumerate(ARRAYS):
        call = "del" if n % 2 else "put_array"
        how, shape = user(change, key, n % 2)
        say(call, key, "ended", how, "and the key then has", shape)
        if how == "Full" and shape != (9 << 20,):
            wrong.append(f"{call} {key}")
    return wrong and f"these ended Full, and the old array is gone: {wrong}"


if __name__ == "__main__":
    run(scenario)
