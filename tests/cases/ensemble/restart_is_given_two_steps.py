"""The processes of one restart are given different steps to resume from."""

from procs import CONTROL, run, together

LOOK = "saved = store.checkpoints('member/7', 2); saved.latest()"


def put(step, part):
    return f"saved.put({step}, {part}, numpy.full(4, {step}))"


def scenario(job):
    job.ranks(3)
    old = [job.guest(), job.guest()]
    assert together(old, LOOK) == [None, None]
    old[0].must(put(1, 0)), old[1].must(put(1, 1))
    old[0].must(put(2, 0))
    old[0].kill()  # The member is started again, while old[1] is late with its put.
    new = [job.guest(), job.guest()]
    steps = [new[0](LOOK)]
    if not CONTROL:
        print("the late put:", old[1](put(2, 1)) or "acknowledged")
    steps.append(new[1](LOOK))
    assert set(steps) <= {1, 2}, steps
    return steps[0] != steps[1] and f"one restart is given the steps {steps}"


run(scenario)
