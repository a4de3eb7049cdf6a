"""Guests that resume through their old handles, without a get, complete a dead one's step."""

from procs import CONTROL, run

OPEN = "saved = store.checkpoints('model', 2); saved.latest()"


def scenario(job):
    reader = job.ranks(3)[0]
    survivor, killed, successor = (job.guest() for _ in range(3))
    assert [survivor(OPEN), killed(OPEN)] == [None, None]
    survivor.must("saved.put(1, 0, [1])")
    killed.must("saved.put(1, 1, [1]); saved.put(2, 1, [1])")
    killed.kill()
    assert [successor(OPEN), survivor(OPEN if CONTROL else "saved.latest()")] == [1, 1]
    assert survivor("saved.put(2, 0, [2])") in (None, "Conflict")
    latest = reader("store.checkpoints('model', 2, keep=0).latest()")
    return latest == 2 and "step 2 has parts of two lives"


run(scenario)
