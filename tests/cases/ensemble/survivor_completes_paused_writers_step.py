"""A guest that resumes through its old handle, without a get, completes the step of one that was
paused and replaced.
"""

from procs import CONTROL, run

OPEN = "saved = store.checkpoints('model', 2); saved.latest()"


def scenario(job):
    reader = job.ranks(3)[0]
    survivor, paused, successor = (job.guest() for _ in range(3))
    assert [survivor(OPEN), paused(OPEN)] == [None, None]
    survivor.must("saved.put(1, 0, [1])")
    paused.must("saved.put(1, 1, [1]); saved.put(2, 1, [1])")
    paused.pause()
    assert [successor(OPEN), survivor(OPEN if CONTROL else "saved.latest()")] == [1, 1]
    assert survivor("saved.put(2, 0, [2])") in (None, "Conflict")
    if reader("store.checkpoints('model', 2, keep=0).latest()") == 2:
        return "step 2 has parts of two lives"
    for process in survivor, successor:
        assert process("saved.latest()") == 1
    answers = [survivor("saved.put(2, 0, [3])"), successor("saved.put(2, 1, [3])")]
    lives = reader("[int(store.checkpoints('model', 2, keep=0).get(2, p)[0]) for p in (0, 1)]")
    return lives != [3, 3] and f"after resuming again the puts give {answers}, and step 2 {lives}"


run(scenario)
