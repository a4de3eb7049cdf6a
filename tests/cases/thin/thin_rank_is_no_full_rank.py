"""A thin rank has the wrong number, or is left out of a barrier, ledger, checkpoint or close."""

import time

from job import together
from thin_job import ALL, SIZE, expect, expect_barrier, play

CHECKPOINT = """
import numpy
saved = store.checkpoints('model', parts=store.size)
assert saved.resume_all(20) is None
saved.put(1, store.rank, numpy.full(3, store.rank))
store.barrier('saved', 20)
saved.ranks(), saved.latest(), int(saved.get(1, (store.rank + 1) % store.size)[0])
"""


def scenario(job):
    ranks = job.start(snapshot_dir=job.root + "/saved")
    expect("numbers", together(ranks, "store.rank, store.size"), [(r, SIZE) for r in ALL])
    status = job.status()
    expect("storers, thin ranks", (status["job"]["ranks"], status["thin_ranks"]["up"]), (8, 11))
    time.sleep(4)  # Longer than a thin rank may be silent.
    expect("views of a healthy job", job.status()["job"]["view"], status["job"]["view"])
    expect_barrier(ranks, "all", ALL)
    done = together(ranks, "[c.index for c in store.ledger('tasks', 200) if c.finish()]")
    expect("tasks", sorted(sum(done, [])), list(range(200)))
    expect("checkpoints", together(ranks, CHECKPOINT), [(ALL, 1, (r + 1) % SIZE) for r in ALL])

    # All storers and one thin rank close. The others work on, and their writes are saved.
    late = [r for r in ALL if r % 5 >= 2 and r != 3]
    early = [ranks[r] for r in ALL if r not in late]
    for rank in early:
        rank.start("store.close(60)")
    expect_barrier(ranks, "late", late)
    time.sleep(2)
    expect("closes that returned early", sum(rank.done() for rank in early), 0)
    last = [ranks[r] for r in late]
    got = together(last, "store.put(f'last/{store.rank}', b'x'); store.close(60)")
    expect("closes", got + [rank.answer() for rank in early], [None] * SIZE)

    job.kill_all()
    ranks = job.start(restore=job.root + "/saved")
    got = together(ranks, "sum(store.get(f'last/{r}') is not None for r in range(store.size))")
    expect("restored", got, [len(late)] * SIZE)


play(scenario)
