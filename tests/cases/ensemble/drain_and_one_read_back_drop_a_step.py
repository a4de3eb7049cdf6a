"""After a drain, one writer's `latest` and `get` of its own part cost a step whose puts all succeed.

Three ranks save step 1. One puts its part of step 2 and is drained. Rank 0 reads its part of step 1
back. Rank 1, which has not looked, puts, and then rank 0. With --control nobody is drained.
"""

import time

from procs import CONTROL, run, together


def scenario(job):
    ranks = job.ranks(7)
    model = [ranks[0], ranks[1], ranks[6]]
    assert together(model, "saved = store.checkpoints('model', 3); saved.latest()") == [None] * 3
    together(ranks, "store.barrier('start')")
    for part, rank in enumerate(model):
        rank.must(f"saved.put(1, {part}, [1])")
    model[2].must("saved.put(2, 2, [2])")
    assert CONTROL or job.tool("drain", "n6")[0] == 0
    time.sleep(2)
    assert model[0]("int(saved.get(saved.latest(), 0)[0])") == 1
    puts = [model[part](f"saved.put(2, {part}, [2])") for part in (1, 0)]
    print(puts, step := ranks[2]("store.checkpoints('model', 3).latest()"))
    return (
        puts == [None, None] and step != 2 and "all puts of step 2 succeeded, and it is not saved"
    )


run(scenario)
