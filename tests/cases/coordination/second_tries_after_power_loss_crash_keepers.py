"""After a domain has lost power, second tries crash ranks whose fragments are needed.

Three ranks of one domain each hold a bad task when the domain falls silent. Three other ranks take
the tasks over at once, unlisted, and crash. The store survives the domain, and it survives the same
tasks if the domain's ranks are killed. Here every block is lost.

Promise: docs/ensembles.md (a second try waits for a rank that the store could do without), and
ensemble.h (a rank whose crash could lose data makes no second try).
Control: the domain's ranks are killed, so that they refuse connections.
"""

from lab import CONTROL, MiB, run, say
from lost_blocks import until_coded
from place import until

BLOCKS, TASKS = 240, 3
LEDGER = f"store.ledger('cycle', {TASKS})"
WORK = f"[os.kill(os.getpid(), 9) for task in {LEDGER}]"


def scenario(job):
    ranks = job.launch(16, retry_for=30)
    ranks[0].must(f"for n in range({BLOCKS}): store.put(f'block/{{n}}', bytes({MiB}))")
    until_coded(job, BLOCKS)
    domain, others = ranks[3::4], [rank for n, rank in enumerate(ranks) if n % 4 != 3]
    for rank in domain[:TASKS]:
        rank.must(f"task = next({LEDGER})")
    workers = others[:TASKS]
    for rank in domain:
        rank.kill() if CONTROL else rank.pause()
    for rank in workers:
        rank.start(WORK)
    endings = [rank.answer(120) for rank in workers]
    say("the loops ended:", endings)
    assert endings == ["process ended"] * TASKS
    for rank in domain:  # Its power does not come back.
        rank.kill()

    def settled_blocks():
        status = job.status()
        is_counted = status["ranks"]["up"] == 9 and status["verdict"] in ("safe", "lost")
        return is_counted and status["blocks"]

    lost = until(settled_blocks, "repair, or a loss", 90)["lost"]
    return lost and f"at least {lost} of {BLOCKS} blocks are lost"


if __name__ == "__main__":
    run(scenario)
