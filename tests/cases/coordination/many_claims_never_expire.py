"""A process that watches more than 65,536 claimed tasks does not see their leases end. The
script takes 6 minutes.
"""

import time

from job import CONTROL, run

TASKS, LEASE, PATIENCE = (60_000 if CONTROL else 70_000), 20, 330
OPEN = f"ledger = store.ledger('cycle', {TASKS}, lease={LEASE})"


def scenario(job):
    ranks = job.ranks(3)
    ranks[0].must(OPEN)
    owner = job.guest()
    owner.must(OPEN)
    owner.must(f"held = set()\nwhile len(held) < {TASKS}: held.add(next(ledger).index)")
    owner.kill()
    began = time.monotonic()
    ranks[1].must(OPEN)
    ranks[1].start("for task in ledger: task.finish(b'done')")
    while (got := ranks[1].answer(30)) == "no answer":
        done = ranks[0]("ledger.progress()")
        print(
            f"{time.monotonic() - began:.0f} s after the owner died: {done} of {TASKS} finished",
            flush=True,
        )
        if time.monotonic() - began > PATIENCE and done < TASKS // 10:
            return f"after {PATIENCE} s an idle process has taken over {done} of {TASKS} tasks with a lease of {LEASE} s"
    assert got is None and ranks[0]("ledger.progress()") == TASKS, got
    print(f"all were finished after {time.monotonic() - began:.0f} s")


run(scenario)
