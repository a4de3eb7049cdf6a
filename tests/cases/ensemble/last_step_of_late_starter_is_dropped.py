"""Without resume() or a barrier, all puts of a last step succeed and it is not saved, if a process
of an earlier start called latest() and never put. With --control the writers both look first.
"""

# Expected to fail: bug 681.

from procs import CONTROL, run

LOOK = "saved = store.checkpoints('model', 2); saved.latest()"


def scenario(job):
    rank = job.ranks(3)[0]
    killed, early, late = (job.guest() for _ in range(3))
    killed.must(LOOK)
    killed.kill()
    early.must(LOOK)
    if CONTROL:
        late.must(LOOK)
    answers = [early("saved.put(1, 0, [1])")]
    if not CONTROL:
        late.must(LOOK)
    answers.append(late("saved.put(1, 1, [1])"))
    latest = rank("store.checkpoints('model', 2, keep=0).latest()")
    return latest != 1 and answers == [None, None] and "both puts succeed, and no step is saved"


run(scenario)
