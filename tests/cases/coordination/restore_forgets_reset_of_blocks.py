"""A job that is restored from a snapshot taken after a reset of blocks redoes no task that lost its result.

Promise: ensemble.h (tasks whose result is gone are handed out and finished once more).
Control: no block is lost.
"""

from lab import CONTROL, run
from lost_blocks import lose_and_reset, until_coded
from place import Place

TASKS = 8
WORK = f"sum(task.finish(bytes(300_001)) for task in store.ledger('cycle', {TASKS}))"


def scenario(job):
    ranks = job.launch(16, retry_for=30)
    assert ranks[0](WORK) == TASKS
    until_coded(job, TASKS)
    if not CONTROL:
        lose_and_reset(job, ranks)
    code, said = Place.tool(job, "snapshot", f"{job.root}/saved")
    assert code == 0, said
    for rank in ranks:
        rank.kill()
    again = job.launch(3, retry_for=30, restore=f"{job.root}/saved")[0](WORK)
    return again != (0 if CONTROL else TASKS) and f"the restored job redid {again} tasks"


if __name__ == "__main__":
    run(scenario)
