"""After one kill before its first put, a model whose writer calls `latest` can never save again.

Two guests call `latest`, wait for each other, and put. One logs `latest()` after each of its puts.
With --control the first start is not killed.
"""

from procs import CONTROL, run

STARTS = 2  # The first may be in doubt.


def start(job):
    model = [job.guest() for _ in range(2)]
    for process in model:
        process.must("saved = store.checkpoints('model', parts=2)")
    steps = [process("saved.latest()") for process in model]
    assert steps == [None, None], steps
    return model


def work(model):
    for step in 1, 2, 3:
        for part, process in enumerate(model):
            if got := process(f"saved.put({step}, {part}, numpy.ones(8))"):
                return f"{got} at step {step}, part {part}"
            if part == 0:
                process("saved.latest()")
    assert model[0]("saved.latest()") == 3
    return None


def scenario(job):
    job.ranks(3)
    if not CONTROL:
        for process in start(job):
            process.kill()
    for number in range(STARTS):
        model = start(job)
        failure = work(model)
        print(f"start {number}:", failure or "saved 3 steps")
        if not failure:
            return None
        for process in model:
            process.kill()
    return f"{STARTS} restarts in a row ended Conflict, and no step was ever saved"


run(scenario)
