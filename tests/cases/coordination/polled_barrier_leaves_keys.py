"""A barrier of over 20 ranks that is polled with short timeouts leaves two keys, not one. With
--control the ranks wait.
"""

import time

from job import CONTROL, run, together

ROUNDS = 50


def scenario(job):
    ranks = job.ranks(22)
    polls = f"""
for name in map(str, range({ROUNDS})):
    while True:
        try: store.barrier(name, timeout={60 if CONTROL else 0}); break
        except holdfast.Timeout: time.sleep(0.002)"""
    assert together(ranks, polls) == [None] * len(ranks)
    for _ in range(10):  # Nobody waits for the erases.
        if (keys := ranks[0]("store.status()['data']['keys']")) == ROUNDS:
            return None
        time.sleep(0.5)
    return f"{ROUNDS} barriers have left {keys} keys"


run(scenario)
