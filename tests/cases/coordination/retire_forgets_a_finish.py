"""If a ledger is retired while others work on it, `progress` ends below the number of true finishes.

No fault is needed, but it is a race: seven processes each retire a small ledger a moment after they
began it, again and again. With --control all stop working before any retires.
"""

import random
import time

from job import CONTROL, run, together

CALLS = """
def work(name, seconds):
    global ledger, won
    ledger, won, end = store.ledger(name, 30), 0, time.time() + seconds
    for task in ledger:
        won += task.finish()
        if time.time() > end:
            break
def retire():
    ledger.retire()
    return won, ledger.progress()
"""


def scenario(job):
    workers = [*job.ranks(5), job.guest(), job.guest()]
    together(workers, CALLS)
    end, rounds = time.time() + 45, 0
    while time.time() < end:
        rounds += 1
        for worker in workers:
            work = f"work('cycle-{rounds}', {random.choice([0.002, 0.01, 0.02, 0.1])})"
            worker.start(work if CONTROL else f"{work}; retire()")
        answers = [worker.answer() for worker in workers]
        won, counts = zip(*(together(workers, "retire()") if CONTROL else answers))
        if set(counts) != {sum(won)}:
            return f"in round {rounds} finish was true {sum(won)} times, and progress gives {set(counts)}"
    print(rounds, "rounds")
    return None


run(scenario)
