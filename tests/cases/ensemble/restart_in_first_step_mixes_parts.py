"""A guest that writes both parts is killed in its first step. Its successor puts part 1 first,
and the step is whole and mixed.
"""

from procs import CONTROL, run

LOOK = "saved = store.checkpoints('model', 2); saved.latest()"


def scenario(job):
    job.ranks(3)
    old, new = job.guest(), job.guest()
    old.must(LOOK + "; saved.put(1, 0, numpy.full(4, 1))")
    old.kill()
    new.must(LOOK)
    order = (0, 1) if CONTROL else (1, 0)
    print("the puts of life 2:", [new(f"saved.put(1, {part}, numpy.full(4, 2))") for part in order])
    lives = new("saved.latest() and [int(saved.get(1, part)[0]) for part in (0, 1)]")
    print("step 1 has parts of the lives", lives)
    return lives != [2, 2] and f"step 1 holds {lives}"


run(scenario)
