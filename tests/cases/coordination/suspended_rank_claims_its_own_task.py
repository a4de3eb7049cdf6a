"""A rank that is suspended for a cut link is given the task that it holds, again and again.

Its own calls work. It claims ten tasks before it finishes one, as a program with a pool of workers
does. With --control no link is cut.
"""

# Needs: root.

import time
from itertools import islice

from lab import CONTROL, run, say


def work(store):
    store.put_many((f"key{store.rank}/{n}", bytes(20000)) for n in range(60))
    return store.down_ranks()


def claim_ten(store):
    return [task.index for task in islice(store.ledger("tasks", 100), 10)], store.down_ranks()


def scenario(job):
    ranks = job.launch(6, domains=3, wired=True)
    worker = 2
    if not CONTROL:
        one, two = job.holders("key0/0")[:2]
        for node, other in ((one, two), (two, one)):
            chain = f"type filter hook input priority 0; ip saddr 10.9.0.{other + 1} drop;"
            job.hosts[node].nft(f"table ip cut {{ chain input {{ {chain} }}; }}\n")
        end = time.monotonic() + 20
        while not (down := [rank(work) for rank in ranks][0]):
            assert time.monotonic() < end, "nobody was suspended"
        (worker,) = down
    tasks, down = ranks[worker](claim_ten)
    say(f"rank {worker} claimed {tasks}; down: {down}")
    assert CONTROL or worker in down
    return len(set(tasks)) != 10 and f"ten claims gave the tasks {tasks}"


if __name__ == "__main__":
    run(scenario)
