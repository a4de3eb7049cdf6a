"""One bad task that outlasts its lease kills three of five nodes, and stops the store.

The job is in one domain. The task's first two owners run it side by side, and crash one after the
other. That counts as one crash, so a third rank tries it, which the store cannot do without.

Promise: docs/ensembles.md (a task is set aside once two of its owners have crashed; a second try
waits for a rank that the store could do without, even if only a lease has run out).
Control: the lease outlasts the task. Two ranks die, and the others carry on.
"""

from job import together
from lab import CONTROL, run, say

SIZE, KEYS = 5, 100
LEASE, TASK_SECONDS = (60 if CONTROL else 2), 5
WORK = f"""
for task in store.ledger("cycle", 20, lease={LEASE}):
    if task.index == 10:
        time.sleep({TASK_SECONDS})
        os.kill(os.getpid(), 9)
    task.finish(b"done")
"""
READ = f"sum(store.get(f'key/{{n}}') is not None for n in range({KEYS}))"


def scenario(job):
    ranks = job.launch(SIZE, domains=1, retry_for=5)
    ranks[0].must(f"for n in range({KEYS}): store.put(f'key/{{n}}', b'acknowledged')")
    job.until_safe(SIZE)
    endings = together(ranks, WORK)
    say("the loops ended:", endings)
    dead = endings.count("process ended")
    assert dead >= 2 and "no answer" not in endings
    found = next(rank for rank, end in zip(ranks, endings) if end != "process ended")(READ)
    say(job.tool("status").splitlines()[0])
    return found != KEYS and f"one task killed {dead} of {SIZE} ranks, and reads give {found}"


if __name__ == "__main__":
    run(scenario)
