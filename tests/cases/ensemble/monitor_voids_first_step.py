"""A monitor that only calls latest() voids the first step of every start of a model, which never
saves.
"""

import sys

from procs import CONTROL, run, together

TWICE = "--twice" in sys.argv


def scenario(job):
    ranks = job.ranks(3)

    def poll():
        if not CONTROL:
            monitor = job.guest()
            monitor("store.checkpoints('model', 3).latest()")
            monitor("store.close()")

    for life in range(1 if TWICE else 4):
        model = ranks if TWICE else [job.guest() for _ in range(3)]
        TWICE or poll()
        together(model, "saved = store.checkpoints('model', 3); step = saved.latest() or 0")
        if TWICE:
            together(model, "saved.latest(); store.barrier('resumed')")
        poll()  # While the model computes its first step.
        answers = [
            [p(f"saved.put(step + {n}, {part}, numpy.ones(4))") for part, p in enumerate(model)]
            for n in (1, 2)
        ]
        latest = model[2]("saved.latest()")
        print(f"start {life}: the puts of two steps give {answers}, and latest is {latest}")
        if latest is not None:
            return life > 0 and f"it took {life + 1} starts"
        for process in model:
            process.kill()
    return "no step was saved, and a writer got Conflict"


run(scenario)
