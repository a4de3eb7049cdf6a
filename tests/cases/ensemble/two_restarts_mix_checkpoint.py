"""After two kills of guests, with survivors that resume by the manual's recipe, a whole step
mixes two lives.
"""

import sys

from procs import CONTROL, run


def scenario(job):
    reader = job.ranks(3)[0]
    model = [None, None]

    def start(part):
        if model[part]:
            model[part].kill()
        model[part] = job.guest()
        model[part].must("saved = store.checkpoints('model', 2)")

    def resume():  # An MPI barrier follows.
        return [
            p(f"step = saved.latest(); step and saved.get(step, {part}); step")
            for part, p in enumerate(model)
        ]

    def put(part, step, life):
        return model[part](f"saved.put({step}, {part}, numpy.full(4, {life}))")

    start(0), start(1), resume()
    assert [put(0, 1, life=1), put(1, 1, life=1)] == [None, None]
    start(0)
    assert resume() == [1, 1]
    if "--paused" in sys.argv:
        stalled, model[0] = model[0], None
        stalled.pause()
        start(0), start(1)
        assert [model[p](f"step = saved.latest(); saved.get(step, {p}); step") for p in (1, 0)] == [
            1,
            1,
        ]
        assert put(1, 2, life=3) is None
        stalled.resume()
        print("the woken process:", CONTROL or stalled("saved.put(2, 0, numpy.full(4, 2))"))
    else:
        assert CONTROL or put(0, 2, life=2) is None
        start(1)
        assert resume() == [1, 1]
        assert put(1, 2, life=3) is None
    print(
        "step 2 holds", reader("c = store.checkpoints('model', 2); [c.get(2, p) for p in (0, 1)]")
    )
    print("life 3 puts part 0 of step 2:", put(0, 2, life=3))
    print("and step 3:", [put(1, 3, life=3), put(0, 3, life=3)])
    lives = model[0]("[int(saved.get(saved.latest(), part)[0]) for part in (0, 1)]")
    print("latest is", model[0]("saved.latest()"), "with parts of the lives", lives)
    return len(set(lives)) > 1 and f"the step to resume from mixes the lives {lives}"


run(scenario)
