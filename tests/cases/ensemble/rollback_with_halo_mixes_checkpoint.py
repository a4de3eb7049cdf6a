"""Ranks that roll back by latest, get and a barrier make a whole step of two lives, if they read
a neighbour's part too.
"""

import sys

from procs import CONTROL, run, together

GUESTS = "--guests" in sys.argv
OPEN = "saved = store.checkpoints('model', 3); saved.latest(); me = %d"


def put(step, life):
    return f"saved.put({step}, me, numpy.full(4, {life}))"


def scenario(job):
    model = job.ranks(3)
    if GUESTS:
        model = [job.guest() for _ in range(3)]
    for me, process in enumerate(model):
        process.must(OPEN % me)
    assert together(model, put(1, life=1)) == [None] * 3
    model[2].must(put(2, life=1))
    read = "saved.get(step, me)" + ("" if CONTROL else "; saved.get(step, (me + 1) % 3)")
    if GUESTS:
        model[2].kill()
        model[2] = job.guest()
        model[2].must(OPEN % 2 + "; state = saved.get(1, me)")
        assert (
            together(model[:2], f"step = saved.latest(); {read if CONTROL else 0}; step") == [1] * 2
        )
    else:
        assert (
            together(model, f"step = saved.latest(); {read}; store.barrier('again'); step")
            == [1] * 3
        )
    print("the puts of step 2 after the rollback:", [process(put(2, life=2)) for process in model])
    print("and of step 3:", [process(put(3, life=2)) for process in model])
    lives = model[0]("[int(saved.get(saved.latest(), part)[0]) for part in range(3)]")
    print("latest is", model[0]("saved.latest()"), "with parts of the lives", lives)
    return len(set(lives)) > 1 and f"the step to resume from mixes the lives {lives}"


run(scenario)
