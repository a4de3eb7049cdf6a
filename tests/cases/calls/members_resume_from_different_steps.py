"""The processes of one restart resume from different steps, and go on to save whole steps that
mix model times.
"""

# Expected to fail: bug 88.

from procs import CONTROL, run, together

OPEN = "saved = store.checkpoints('member/7', 2)"


def put(step, part):
    return f"saved.put({step}, {part}, numpy.full(4, {step}))"


def scenario(job):
    job.ranks(5)
    old = [job.guest(), job.guest()]
    assert together(old, OPEN + "; saved.latest()") == [None, None]
    for part in (0, 1):
        old[part].must(put(1, part))
    old[0].must(put(2, 0))
    old[1].pause()
    old[1].start(put(2, 1))  # Its node stalls. The member is ended, and started again.
    old[0].kill()
    new = [job.guest(), job.guest()]
    steps = [new[0](OPEN + "; saved.latest()")]
    if not CONTROL:
        old[1].resume()
        print("the woken process's put:", old[1].answer() or "acknowledged")
    steps.append(new[1](OPEN + "; saved.latest()"))
    if CONTROL:
        old[1].resume()
        old[1].answer()
    old[1].kill()
    print("the new processes resume from the steps", steps)
    # The barrier of member.f90 is here. Then both go through the same two cycles of the coupled model.
    for cycle in (1, 2):
        for part in (0, 1):
            new[part].must(f"saved.put({steps[part] + cycle}, {part}, numpy.full(4, {cycle}))")
    cycles = new[0](
        "step = saved.latest(); step, [int(saved.get(step, part)[0]) for part in (0, 1)]"
    )
    print(
        "the latest step, and the cycle since the restart that each of its parts is from:", cycles
    )
    return (
        steps[0] != steps[1]
        and f"the processes of one restart resumed from the steps {steps}, and none got an error"
    )


run(scenario)
