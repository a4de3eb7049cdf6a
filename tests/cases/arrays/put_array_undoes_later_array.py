"""A large put_array on a new key takes effect twice, and undoes the put_array or erase_prefix of a
consumer that had already seen it.

There is no fault, but the writers have a low priority on a busy core. With --control the consumer
gives the writer time to return.
"""

# Needs: cores.
import os

from job import CONTROL, run

ANSWERS = ["store.put_array(key, numpy.zeros(3))", "store.erase_prefix(key).wait()"]
VERSION = "getattr(store.get(key), 'version', None)"
TURNS = 10


def scenario(job):
    ranks = job.ranks(3)
    writer = job.guest()
    core = {min(os.sched_getaffinity(0))}
    for one in [*ranks, writer]:  # On one core the consumer, which wakes first, runs first.
        one.pin(core, is_idle=one is writer)
    faults = 0
    for turn in range(TURNS):
        key = f"field/{turn}/"
        consumer = ranks[job.holders(key)[0]]
        consumer.start(
            f"key = {key!r}; seen = store.wait(key, timeout=20).version\n"
            + ("time.sleep(0.2)\n" if CONTROL else "")
            + f"{ANSWERS[turn % 2]}; seen, {VERSION}"
        )
        put = writer(f"store.put_array({key!r}, numpy.ones(1_100_000))")
        seen, left = consumer.answer()
        now = consumer(VERSION)
        print(f"wait saw {seen}, the consumer left {left}, put_array gave {put}, the key is {now}")
        faults += (put, now) != (seen, left)
    return faults and f"{faults} of {TURNS} arrays came back over a later write"


run(scenario)
