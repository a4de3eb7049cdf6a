"""An acknowledged large array is lost when a paused writer of an earlier, erased one wakes."""

# Needs: cores.
import os
import time

from job import CONTROL, run
from late_commit import CHUNKS

BIG = "numpy.full(1_200_000, {}.)"  # 9.6 MB


def version(key):
    return f"getattr(store.get({key!r}), 'version', 0)"


def step_until(process, is_there):
    """Lets a paused process run for moments, until `is_there`."""
    for _ in range(100_000):
        process.resume()
        time.sleep(0.00002)
        process.pause()
        time.sleep(0.003)
        if is_there():
            return


def attempt(job, b, key):
    a, c = job.guest(), job.guest()
    uploads = key + "\0holdfast1/uploads"

    def has_all_chunks():
        return b(f"all(chunk_of({key!r}, index) in store for index in range(3))")

    def listed():
        return b(f"item = store.get({uploads!r}); item and len(item.value)")

    cores = os.sched_getaffinity(0)
    for process in a, c:
        process.must(f"array = {BIG.format(1 if process is a else 3)}")
        process.pin({min(cores)}, is_idle=True)
        process.pause()
        process.start(f"store.put_array({key!r}, array)")
    os.sched_setaffinity(0, {min(cores)})
    try:
        step_until(a, lambda: has_all_chunks() or b(version(key)))
        time.sleep(0.1)
        if b(version(key)):
            return "missed"
        if not CONTROL:
            b.must(
                f"store.put_array({key!r}, {BIG.format(2)}); assert store.get_array({key!r})[0] == 2; del store[{key!r}]"
            )
        before = listed()
        step_until(c, lambda: listed() != before)  # C has begun.
        step_until(a, lambda: b(version(key)))  # A has committed.
    finally:
        os.sched_setaffinity(0, cores)
    c.resume()
    by_c = c.answer()
    a.resume()
    by_a = a.answer()
    assert isinstance(by_a, int) and isinstance(by_c, int), (by_a, by_c)
    time.sleep(1)
    left = b(f"got = store.get_array({key!r}); None if got is None else float(got[0])")
    print(f"A's put_array returned {by_a}, C's {by_c}; get_array now gives {left}")
    return left


def scenario(job):
    b = job.ranks(5)[0]
    b.must(CHUNKS)
    staged = 0
    for number in range(12):
        left = attempt(job, b, f"analysis-{number}")
        if left is None:
            return "C's put_array was acknowledged after the last erase, and the key is absent"
        staged += left != "missed"
        if staged == 3:
            return None
    assert staged, "the pause never fell between the last chunk and the commit"


run(scenario)
