"""The processes of one restart resume from different steps, and go on to save whole steps that
mix model times.
"""

from procs import CONTROL, run, together

OPEN = "saved = store.checkpoints('member/7', 2)"


def put(step, part, cycle=0):
    return f"saved.put({step}, {part}, numpy.full(4, {cycle}))"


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
    # The barrier is here. No order of calls tells the first look from a reader's, so the steps may
    # differ. The model must then be told before it has saved anything, and get on once it resumes.
    answers = [new[part](put(steps[part] + 1, part, 1)) for part in (0, 1)]
    print("their first puts:", answers)
    if steps[0] != steps[1]:
        if "Conflict" not in answers:
            return f"one restart resumed from the steps {steps}, and none got an error"
        if (latest := new[0]("saved.latest()")) != max(steps):
            return f"processes that resumed apart have made step {latest} whole"
        steps = [
            new[part](f"step = saved.latest(); saved.get(step, {part}); step") for part in (0, 1)
        ]
        answers = [new[part](put(steps[part] + 1, part, 2)) for part in (0, 1)]
    else:
        answers += [new[part](put(steps[part] + 2, part, 2)) for part in (0, 1)]
    saved = new[0]("[int(saved.get(saved.latest(), part)[0]) for part in (0, 1)]")
    print("after resuming from", steps, "the puts give", answers, "and the parts hold", saved)
    return (any(answers) or saved != [2, 2]) and "the restart does not get on, or mixes its cycles"


run(scenario)
