"""On a rank that is drained, erase_array or put_array ends Closed, though it has erased or replaced
the array.

Threads of a rank put large arrays, and erase them or put small ones over them. The rank's node is
drained. A write that ends Closed did not happen, so the large array must still be there. With
--control the threads stop before the drain.
"""

import threading
import time

from lab import CONTROL, run, say, timed

LARGE = 9 << 20
ended = []


def churn(store):
    import numpy

    large = numpy.ones(LARGE, "u1")

    def work(key, erases):
        while not hasattr(store, "stops") and timed(store.put_array, key, large)[0] == "ok":
            call = (store.erase_array, key) if erases else (store.put_array, key, numpy.zeros(3))
            if (how := timed(*call)[0]) != "ok":
                return ended.append((key, call[0].__name__, how))

    store.threads = [
        threading.Thread(target=work, args=(f"{store.rank}/{n}", n % 2)) for n in range(8)
    ]
    for thread in store.threads:
        thread.start()


def join(store, stops):
    if stops:
        store.stops = True
    for thread in store.threads:
        thread.join()
    return ended


def shape_of(store, key):
    array = store.get_array(key)
    return None if array is None else array.shape


def scenario(job):
    ranks = job.launch(10, copies=3, memory="1GiB", retry_for=20)
    for r in range(9, 4, -1):
        assert ranks[r](churn) is None
        time.sleep(0.5)
        if CONTROL:
            ranks[r](join, True)
        say(job.tool("drain", f"n{r}"))
        for key, call, how in ranks[r](join, False):
            shape = ranks[0](shape_of, key)
            say(call, key, "ended", how, "and the key then has", shape)
            if how == "Closed" and shape != (LARGE,):
                return f"{call} ended Closed, but the array has changed to {shape}"


if __name__ == "__main__":
    run(scenario)
