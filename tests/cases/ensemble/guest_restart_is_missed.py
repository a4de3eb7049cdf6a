"""A model of guests that is killed and started again completes a step with parts of its dead
first life.
"""

from procs import CONTROL, run, together

PARTS, PROCESSES = 4, 4 if CONTROL else 2


def start_model(job):
    model = [job.guest() for _ in range(PROCESSES)]
    each = PARTS // PROCESSES
    for number, process in enumerate(model):
        process.must(f"mine = range({number * each}, {(number + 1) * each})")
    assert (
        together(model, f"saved = store.checkpoints('member/7', {PARTS}); saved.latest()")
        == [None] * PROCESSES
    )
    return model


def put(life):
    return f"for part in mine: saved.put(1, part, numpy.full(4, {life}))"


def scenario(job):
    reader = job.ranks(5)[0]
    model = start_model(job)
    for process in model[: PROCESSES // 2]:
        process.must(put(life=1))
    for process in model:
        process.kill()
    model = start_model(job)
    print(
        "the new life's puts of step 1:",
        [process(put(life=2)) or "acknowledged" for process in reversed(model)],
    )
    latest = reader(f"saved = store.checkpoints('member/7', {PARTS}); saved.latest()")
    lives = latest and reader(f"[int(saved.get({latest}, part)[0]) for part in range({PARTS})]")
    print(f"latest is {latest}; its parts are from these lives: {lives}")
    print(
        "the last process's next put:",
        model[-1]("saved.put(2, mine[0], numpy.full(4, 2))") or "acknowledged",
    )
    return (
        lives != [2] * PARTS
        and f"the whole step mixes parts from before and after the restart: {lives}"
    )


run(scenario)
