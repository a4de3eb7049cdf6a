"""A pause of some keepers fails a healthy task, whose one owner has been killed.

Seven of sixteen nodes pause for 70 s. Every range serves, and only coded blocks are out of reach,
which the ledger does not use. After 60 s the task is set aside, and stays so when the nodes are
back. The released version ran it.

Promise: ensemble.h (pauses never fail a task; it is still tried if all dead ranks are in one domain).
Control: the pause lasts 10 s.
"""

from lab import CONTROL, MiB, run, say
from lost_blocks import KEEPERS, until_coded
from place import until

LEDGER = "store.ledger('cycle', 1)"
WORK = f"sum(task.finish() for task in {LEDGER})"
PAUSE = 10 if CONTROL else 70


def scenario(job):
    def ranges_serve_without(down):
        status = job.status()
        return status["ranks"]["down"] == down and status["ranges"]["unavailable"] == 0

    ranks = job.launch(16, retry_for=30)
    worker, owner = ranks[:2]
    worker.must(f"for n in range(8): store.put(f'block/{{n}}', bytes({MiB}))")
    until_coded(job, 8)
    owner.must(f"task = next({LEDGER})")
    for rank in KEEPERS:
        ranks[rank].pause()
    until(lambda: ranges_serve_without(len(KEEPERS)), "the ranges to serve")
    owner.kill()
    worker.start(WORK)
    worker.done(PAUSE)
    for rank in KEEPERS:
        ranks[rank].resume()
    say("the loop ended:", ending := worker.answer())
    job.until_safe(15)
    failed = worker(f"{LEDGER}.failed()")
    assert failed or ending == 1, ending
    return failed and f"after one crash, the loop ends {ending}, and tasks {failed} have failed"


if __name__ == "__main__":
    run(scenario)
