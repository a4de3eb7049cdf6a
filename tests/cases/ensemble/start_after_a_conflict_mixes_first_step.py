"""Without resume(), a first step has parts of two starts, if the model starts again after a
`Conflict` and a writer of the life before had put late. With --control that writer does not put.
"""

from procs import CONTROL, run


def scenario(job):
    a, b, old, new, reader = job.ranks(5)
    for process in old, a, b:
        process.must("saved = store.checkpoints('model', 3); saved.latest()")

    def start(*processes):
        for process in processes:
            process.must("saved = None; saved = store.checkpoints('model', 3); saved.latest()")

    start(b)
    a.must("saved.put(1, 1, [1])")
    start(a, new)
    if not CONTROL:
        old.must("saved.put(1, 2, [1])")
    print("the second life's first put:", b("saved.put(1, 0, [2])"))
    start(b)
    new("saved.put(1, 2, [2])")
    start(new)
    a("saved.put(1, 1, [2])")
    a("saved = None; saved = store.checkpoints('model', 3); saved.latest()")
    b("saved.put(1, 0, [3])")
    reader.must("saved = store.checkpoints('model', 3, keep=0)")
    lives = reader("saved.latest() and [int(saved.get(1, part)[0]) for part in range(3)]")
    return lives and len(set(lives)) > 1 and f"step 1 has parts of the lives {lives}"


run(scenario)
