"""A task that freezes its owner takes one thin rank after another, with no growing wait between tries.

Eleven ranks work on a ledger whose only task stops the process, as a hang in the kernel or a long core
dump would. In 25 s storers make three tries. Thin ranks make one every 3 s, until none is left.

With --control every rank stores.
"""

import time

from job import CONTROL
from thin_job import ALL, STORERS, WIDTH, play

WORK = """
import signal
for task in store.ledger('tasks', 1, lease=600):
    store.add('tries')
    os.kill(os.getpid(), signal.SIGSTOP)
"""
SECONDS = 25  # The fourth try is due 8 + 32 s after the second.


def scenario(job):
    ranks = job.start(retry_for=30, **({"storers": "all"} if CONTROL else {}))
    for rank in ALL:
        if rank % WIDTH >= STORERS:
            ranks[rank].start(WORK)
    time.sleep(SECONDS)
    tries = ranks[0]("store.add('tries', 0)")
    print(tries, "tries; down:", ranks[0]("store.down_ranks()"))
    return tries > 3 and f"the task has frozen {tries} ranks in {SECONDS} s"


play(scenario)
