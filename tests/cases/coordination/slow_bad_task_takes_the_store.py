"""One ledger task that outlasts its lease and then crashes its owner is handed to every idle rank
in turn before the first crash. It kills them all, and the store's data goes with them.

Promise: docs/ensembles.md ("A task is set aside once two of its owners have crashed") and
ensemble.h ("a second try waits for a rank that the store could do without"), both in
docs/ensembles.md. That page warns only of many bad tasks at once.

It passes if a rank is left which reads all keys that were stored before. The control has the same
task, with a lease that outlasts it. It needs nothing special.
"""

import time

from job import CONTROL, run, together

SIZE, DOMAINS, KEYS = 8, 4, 200
LEASE, TASK_SECONDS = (60 if CONTROL else 1), 15
WORK = f"""
try:
    for task in store.ledger("cycle", 100, lease={LEASE}):
        if task.index == 50:  # As a model that diverges, and then runs out of memory.
            os.write(2, b"rank %d takes the bad task\\n" % store.rank)
            time.sleep({TASK_SECONDS})
            os.kill(os.getpid(), 9)
        task.finish(b"done")
    ending = "finished"
except holdfast.TaskFailed:
    ending = "TaskFailed"
ending
"""
READ = f"sum(store.get(f'key/{{n}}') is not None for n in range({KEYS}))"


def scenario(job):
    ranks = [
        job.process(rank=rank, size=SIZE, node=f"n{rank}", domain=f"d{rank % DOMAINS}")
        for rank in range(SIZE)
    ]
    assert together(ranks, "store = holdfast.open(retry_for=30)") == [None] * SIZE
    ranks[0].must(f"for n in range({KEYS}): store.put(f'key/{{n}}', b'acknowledged')")
    job.until_safe(SIZE)
    for rank in ranks:
        rank.start(WORK)
    end = time.time() + 120
    endings = [rank.answer(max(0, end - time.time())) for rank in ranks]
    print("the loops ended:", endings)
    dead = endings.count("process ended")
    assert dead, "the task crashed nobody"
    idle = [r for r, ending in zip(ranks, endings) if ending not in ("process ended", "no answer")]
    found = idle[0](READ) if idle else 0
    print(f"{dead} of {SIZE} ranks died; keys that can be read: {found} of {KEYS}")
    return found != KEYS and f"one task killed {dead} of {SIZE} ranks, and the store with them"


run(scenario)
