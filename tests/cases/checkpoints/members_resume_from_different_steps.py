"""The processes of one restart resume from different steps, and go on to save whole steps that
mix model times.
"""

from job import CONTROL, run, together

OPEN = "saved = store.checkpoints('member/7', 2)"


def put(step, part, cycle=0):
    return f"saved.put({step}, {part}, numpy.full(4, {cycle}))"


def scenario(job):
    job.ranks(5)
    old = [job.guest(), job.guest()]
    assert together(old, OPEN + "; saved.resume(1)") == [None, None]
    for part in (0, 1):
        old[part].must(put(1, part))
    old[0].must(put(2, 0))
    old[1].pause()
    old[1].start(put(2, 1))  # Its node stalls. The member is ended, and started again.
    old[0].kill()
    new = [job.guest(), job.guest()]
    steps = [new[0](OPEN + "; saved.resume(2)")]
    if not CONTROL:
        old[1].resume()
        print("the woken process's put:", old[1].answer() or "acknowledged")
    steps.append(new[1](OPEN + "; saved.resume(2)"))
    if CONTROL:
        old[1].resume()
        old[1].answer()
    old[1].kill()
    print("the new processes resume from the steps", steps)
    # The barrier is here. Then both go through the same two cycles of the coupled model.
    for cycle in (1, 2):
        for part in (0, 1):
            new[part].must(put(steps[part] + cycle, part, cycle))
    saved = new[0]("[int(saved.get(saved.latest(), part)[0]) for part in (0, 1)]")
    print("the latest step's parts are from the cycles", saved)
    return (steps[0] != steps[1] or saved != [2, 2]) and f"one restart resumed from {steps}"


run(scenario)
