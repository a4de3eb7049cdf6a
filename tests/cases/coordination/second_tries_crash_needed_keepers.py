"""The second tries of four bad tasks crash ranks whose fragments are needed, and blocks are lost.

The first tries take one domain, which the store survives. Its small ranges are repaired at once,
and its blocks are not.

Promise: docs/ensembles.md (a second try waits for a rank that the store could do without).
Control: the second tries do not crash.
"""

from job import together
from lab import CONTROL, MiB, run
from lost_blocks import until_coded

BLOCKS = 120
LEDGER = "store.ledger('cycle', 4)"
WORK = f"[{'task.finish()' if CONTROL else 'os.kill(os.getpid(), 9)'} for task in {LEDGER}]"


def scenario(job):
    ranks = job.launch(16, retry_for=30)
    ranks[0].must(f"for n in range({BLOCKS}): store.put(f'block/{{n}}', bytes({MiB}))")
    until_coded(job, BLOCKS)
    first, others = ranks[3::4], [rank for n, rank in enumerate(ranks) if n % 4 != 3]
    for rank in first:
        rank.must(f"task = next({LEDGER})")
    for rank in first:
        rank.kill()
    endings = together(others, WORK, 120)
    print("the loops ended:", endings)
    assert "no answer" not in endings and (CONTROL or "process ended" in endings)
    reader = next(rank for rank, end in zip(others, endings) if end != "process ended")
    lost = sum(reader(f"len(store.get('block/{n}').value)") != MiB for n in range(BLOCKS))
    return lost and f"{lost} of {BLOCKS} blocks cannot be read"


if __name__ == "__main__":
    run(scenario)
