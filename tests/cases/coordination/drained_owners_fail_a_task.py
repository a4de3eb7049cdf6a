"""A sound task is set aside as failed after two of its owners were drained, and restarted on spares.

That is what `holdfast launch` does after each `holdfast drain`. No process has crashed: each hears
Closed, closes and exits with 0. The other ranks are busy until the restart is over.

Promise: docs/ensembles.md and docs/command.md; ensemble.h (a task fails once owners "have crashed,
or exited without close").
With --control the drained ranks are not restarted.
Needs: NumPy.
"""

from job import CONTROL, run, together

SIZE = 8
OPEN = "store = holdfast.open(retry_for=60)"
LEDGER = "store.ledger('tasks', 1, lease=None)"


def process(job, rank, node):
    return job.process(rank=rank, size=SIZE, node=node, domain=f"d{rank % 4}")


def scenario(job):
    ranks = [process(job, rank, f"n{rank}") for rank in range(SIZE)]
    assert together(ranks, OPEN) == [None] * SIZE
    up = SIZE
    for number in 6, 7:
        owner = ranks[number]
        claimed = owner(f"task = next({LEDGER}); task.index")
        assert claimed == 0, claimed
        code, text = job.tool("drain", f"n{number}")
        assert code == 0, text
        assert (late := owner("task.renew()")) == "Closed", late
        owner.must("store.close()")
        owner.start("raise SystemExit(0)")
        assert owner.process.wait(30) == 0
        if CONTROL:
            up -= 1
        else:
            process(job, number, f"spare{number}").must(OPEN)
        job.until_safe(up)

    end = ranks[0](f"[task.finish() for task in {LEDGER}]")
    print("the loop gave:", end, "and the failed tasks are", ranks[1](f"{LEDGER}.failed()"))
    return end != [True] and f"nobody has crashed, and the loop over the ledger ended {end}"


run(scenario)
