"""A block's put ends Unavailable, "nothing was written", though it has replaced the key's value.

The key's primary crashes after it has passed the write on, and the next primary commits it. The
writer gets no processor for 0.8 s, and hears of the failover just before the put's time is up.
A follower is paused for a moment, only so that the crash comes before the answer.

Promise: the manual (after any error but Unknown, a write did not happen and never will).
The control lets the writer run on 0.3 s sooner.
"""

import time

from job import opened
from lab import CONTROL, run, say, timed

NODES = 8
TRIES = 6
SIZE = 200_000


def sleep_until(moment):
    time.sleep(max(0, moment - time.monotonic()))


def put_at(store, moment, key):
    sleep_until(moment)
    return timed(store.put, key, b"n" * SIZE)


def try_once(job, ranks, number):
    """Gives how the put ended, and whether it took effect."""
    writer = ranks[number]
    key = job.key_where(f"key/{number}/", lambda holders: number not in holders)
    primary, reader, *_, follower = job.holders(key)
    writer("put", key, b"o" * SIZE)
    began = time.monotonic() + 0.2
    writer.start(put_at, began, key)
    sleep_until(began - 0.02)
    ranks[follower].pause()
    sleep_until(began + 0.15)
    writer.pause()
    ranks[primary].kill()
    ranks[follower].resume()
    sleep_until(began + (0.66 if CONTROL else 0.96))
    writer.resume()
    how, took = writer.answer()
    ranks[primary] = opened([job.spawn(primary)])[0]
    job.until_safe(NODES)
    has_happened = ranks[reader]("get", key)[0] == b"n" * SIZE
    say(f"the put ended {how} after {took} s; it has happened: {has_happened}")
    return how, has_happened


def scenario(job):
    ranks = job.launch(NODES)
    for number in range(TRIES):
        if try_once(job, ranks, number) == ("Unavailable", True):
            return "a put ended Unavailable, and a get then returned its value"


if __name__ == "__main__":
    run(scenario)
