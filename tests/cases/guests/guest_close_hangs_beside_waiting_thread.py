"""A guest's `close` sometimes never returns, if another thread waits for a task of a ledger. Its
timeout does not end it.

With --control that thread only asks for the ledger's progress, and has ended by then.
"""

from job import CONTROL, run, together

TRY = f"""
import os, random, threading
def until_closed(ledger):
    try: {"ledger.progress()" if CONTROL else "next(ledger)"}
    except holdfast.Closed: pass
hang, count, end = None, 0, time.time() + 15
while not hang and time.time() < end:
    count += 1
    name = f"tasks/{{os.getpid()}}/{{count}}"
    next(store.ledger(name, 1))
    guest = holdfast.attach()
    worker = threading.Thread(target=until_closed, args=(guest.ledger(name, 1),), daemon=True)
    worker.start()
    time.sleep(0.02 + random.random() * 0.005)
    closer = threading.Thread(target=guest.close, args=(1,), daemon=True)
    closer.start(), closer.join(10)
    hang = closer.is_alive()
hang, count
"""


def scenario(job):
    job.ranks(3)
    ends = together([job.guest() for _ in range(3)], TRY)
    print("(hung, closes):", ends)
    return any(hang for hang, _ in ends) and "a close(timeout=1) had not returned after 10 s"


run(scenario)
