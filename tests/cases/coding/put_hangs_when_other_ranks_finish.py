"""With no failure, a block's put that has taken effect is not answered if other ranks finish meanwhile.

64 ranks on 16 nodes hold blocks in three fifths of their budgets. Most of them end with `leave`, as an exit does,
over three seconds, while a fifth go on overwriting four blocks each. The ranks that stay fill up with what is handed
over. Some of their puts then hang for all of retry_for and end Unknown, though a get returns the
new value and its keepers are up. The leavers wait for those ranks, so the job's end waits for all of retry_for too.
A job of 224 ranks, each of which put one last block and left, did the same on busy processors.

Breaks docs/api.md (with retry_for the library settles a write, and Full comes at once) and
docs/guarantees.md (every key is writable within 30 s, here with no node dead).

It is a race, so the script makes up to eight jobs. With --control the others call `close`. Needs 3 GB.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from job import Job, opened, together
from lab import say, timed
from place import CONTROL

NODES, PER_NODE, THREADS, BLOCK, PATIENCE = 16, 4, 4, 300 << 10, 35


def fill(store):
    return {timed(store.put, f"old/{store.rank}/{n}", os.urandom(BLOCK))[0] for n in range(50)}


def finish(store, closes):
    time.sleep(store.rank * 37 % 101 / 101 * 3)
    store.close() if closes else store.leave()


def overwrite(store, key):
    """Gives the slowest put's seconds and result, and whether its value could be read in the end."""
    end, slowest = time.monotonic() + 4, (0,)
    while time.monotonic() < end:
        value = os.urandom(BLOCK)
        how, seconds = timed(store.put, key, value)
        slowest = max(slowest, (seconds, how, seconds > 30 and store.get(key).value == value))
    return slowest


def work(store):
    with ThreadPoolExecutor(THREADS) as pool:
        return max(pool.map(lambda n: overwrite(store, f"old/{store.rank}/{n}"), range(THREADS)))


def attempt(job, dir):
    def start(rank):
        node = rank // PER_NODE
        env = job.quiet_env(
            dir=dir,
            rank=rank,
            size=NODES * PER_NODE,
            node=f"n{node}",
            domain=f"d{node % 4}",
            memory="40MiB",
            retry_for=PATIENCE,
        )
        return job.add(env, loads=os.path.abspath(__file__))

    ranks = opened([start(rank) for rank in range(NODES * PER_NODE)])
    filled = together(ranks, fill, timeout=300)
    assert filled == [{"ok"}] * len(ranks), filled
    say("the fullest rank uses", job.until_safe(len(ranks), dir)["memory"]["fullest_rank_ratio"])
    late = ranks[::5]
    for rank in ranks:
        rank.start(work) if rank in late else rank.start(finish, CONTROL)
    results = [rank.answer() for rank in late]
    assert all(isinstance(result, tuple) for result in results), results
    say(results)
    job.kill_all()
    return [result for result in results if result[0] > 30]


def scenario(job):
    for number in range(8):
        if hung := attempt(job, f"{job.dir}{number}"):
            taken = sum(was_read for _, _, was_read in hung)
            return f"{len(hung)} ranks' puts hung for {PATIENCE} s and ended {hung[0][1]}; {taken} had taken effect"


if __name__ == "__main__":
    Job.play(scenario)
