"""Without resume(), all of a restart's puts of its last step succeed and the step is not saved, if a
replaced writer's late put is refused between them. With --control the survivor reads its part.
"""

from procs import CONTROL, run

LOOK = "saved = store.checkpoints('model', 2); step = saved.latest()"


def scenario(job):
    survivor, woken, successor = job.ranks(3)
    for process in survivor, woken:
        process.must(LOOK)
    for process in survivor, woken:
        process.must("saved.put(1, store.rank, [1])")
    successor.must(LOOK)
    survivor.must("saved.get(saved.latest(), 0); None" if CONTROL else "step = saved.latest()")
    answers = [survivor("saved.put(2, 0, [2])")]
    assert woken("saved.put(2, 1, [1])") == "Conflict"
    answers.append(successor("saved.put(2, 1, [2])"))
    latest = survivor("store.checkpoints('model', 2, keep=0).latest()")
    return latest != 2 and answers == [None, None] and f"both puts succeed, and latest is {latest}"


run(scenario)
