"""After two kills of guests, a whole step mixes two lives if the first survivor read its part back
before the newcomer called latest().
"""

from procs import CONTROL, run

READ = """
saved = store.checkpoints('model', 2, keep=0)
step = saved.latest()
[int(saved.get(step, part)[0]) for part in (0, 1)]
"""


def scenario(job):
    reader = job.ranks(3)[0]
    model = [None, None]

    def start(part):
        if model[part]:
            model[part].kill()
        model[part] = job.guest()
        model[part].must("saved = store.checkpoints('model', 2)")

    def resume(*parts):  # An MPI barrier follows.
        return [
            model[p](f"step = saved.latest(); step and saved.get(step, {p}); step") for p in parts
        ]

    def put(part, step, life):
        return model[part](f"saved.put({step}, {part}, numpy.full(4, {life}))")

    start(0), start(1)
    assert resume(0, 1) == [None, None]
    assert [put(0, 1, life=1), put(1, 1, life=1)] == [None, None]
    start(0)
    assert (resume(0, 1) if CONTROL else resume(1, 0)) == [1, 1]
    assert put(0, 2, life=2) is None
    start(1)
    assert resume(0, 1) == [1, 1]
    assert put(1, 2, life=3) in (None, "Conflict")
    lives = reader(READ)
    assert isinstance(lives, list), lives
    print("latest is", reader("step"), "with parts of the lives", lives)
    return len(set(lives)) > 1 and f"the step to resume from mixes the lives {lives}"


run(scenario)
