"""A respawn by the manual's recipe gives a whole checkpoint with parts from before and after the
restart.
"""

import time

from job import CONTROL, run, together

SIZE = 5


def put(step, life):
    return f"saved.put({step}, store.rank, numpy.full(4, {life}))"


OPEN = "saved = store.checkpoints('model', parts=store.size, keep=2)"


def scenario(job):
    ranks = job.ranks(SIZE)
    together(ranks, OPEN + "; saved.resume_all()")
    assert together(ranks, put(1, life=1)) == [None] * SIZE
    if not CONTROL:
        ranks[4].must(put(2, life=1))
    ranks[4].kill()
    (ranks[4],) = job.ranks(SIZE, [4])
    ranks[4].must(OPEN)
    time.sleep(1)
    assert (
        together(ranks, "step = saved.resume_all(); saved.get(step, store.rank); step")
        == [1] * SIZE
    )
    assert together(ranks, "saved.ranks()") == [list(range(SIZE))] * SIZE
    print("the puts of step 2 after the restart:", [rank(put(2, life=2)) for rank in ranks])
    latest = ranks[0]("saved.latest()")
    lives = ranks[0](f"[int(saved.get({latest}, part)[0]) for part in range(store.size)]")
    print(f"latest is {latest}; its parts are from these lives of the model: {lives}")
    print(
        "the survivors' next puts:",
        together(ranks[:4], put(3, life=2)),
        "and they resume from",
        ranks[0]("saved.latest()"),
    )
    return (
        len(set(lives)) > 1
        and f"the whole step {latest} mixes parts from before and after the restart: {lives}"
    )


run(scenario)
