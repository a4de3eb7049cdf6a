"""A restore that outlasts HOLDFAST_TIMEOUT fails `open` in every thin rank, though it advances.

The snapshot lies on a slow disk, so that loading it takes at least twice the timeout. The storers wait,
and their `open` succeeds. Each thin rank gives up at the timeout. With the default of 300 s, a job
with thin ranks cannot resume from a snapshot that takes over five minutes to load.

With --control every rank stores. Needs a C compiler.
"""

from job import CONTROL, opened, run, together
from slow_disk import slow_writes

SIZE, WIDTH, TIMEOUT = 9, 3, 6
FILL = "_ = store.put_many((f'{store.rank}/{key}', bytes(10000)) for key in range(700))"


def start(job, more=(), **settings):
    settings |= {"size": SIZE, "ranks_per_node": WIDTH, "address": "127.0.0.1", "log": "off"}
    return [
        job.add(job.env(rank=r, node=f"n{r // WIDTH}", **settings) | dict(more))
        for r in range(SIZE)
    ]


def scenario(job):
    ranks = opened(start(job, snapshot_dir=job.root + "/saved"))
    assert together(ranks, FILL) == together(ranks, "store.close()") == [None] * SIZE
    job.kill_all()
    slow = {"LD_PRELOAD": slow_writes(job, 1, "-DSLOW_READS")}
    storers = "all" if CONTROL else 2
    ranks = start(job, slow, restore=job.root + "/saved", timeout=TIMEOUT, storers=storers)
    got = [rank.answer(120) for rank in ranks]
    print(*got, sep="\n")
    assert all(got[r] == "open" for r in range(SIZE) if r % WIDTH < 2), "the restore failed"
    failed = [r for r, each in enumerate(got) if each != "open"]
    return failed and f"the restore succeeded, but open failed in the thin ranks {failed}"


run(scenario)
