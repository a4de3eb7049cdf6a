"""After one guest is killed and started again, a whole step mixes two lives if the new one calls
latest() three times.
"""

from procs import CONTROL, run, together

OPEN = "saved = store.checkpoints('model', 3); me = %d"


def put(step, life):
    return f"saved.put({step}, me, numpy.full(4, {life}))"


def scenario(job):
    job.ranks(3)
    model = [job.guest() for _ in range(3)]
    for me, process in enumerate(model):
        process.must(OPEN % me + "; saved.latest()")
    assert together(model, put(1, life=1)) == [None] * 3
    model[2].must(put(2, life=1))
    model[2].kill()
    model[2] = job.guest()
    model[2].must(OPEN % 2)
    if not CONTROL:
        model[2].must("if saved.latest() is not None: log = f'resuming from {saved.latest()}'")
    assert together(model, "step = saved.latest(); saved.get(step, me); step") == [1] * 3
    print("the puts of step 2 after the restart:", [process(put(2, life=2)) for process in model])
    print("and of step 3:", [process(put(3, life=2)) for process in model])
    lives = model[0]("[int(saved.get(saved.latest(), part)[0]) for part in range(3)]")
    print("latest is", model[0]("saved.latest()"), "with parts of the lives", lives)
    return len(set(lives)) > 1 and f"the step to resume from mixes the lives {lives}"


run(scenario)
