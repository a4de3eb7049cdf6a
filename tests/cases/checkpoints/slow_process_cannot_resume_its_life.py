"""`resume` refuses a slow process of the present life, or names a step that is gone at its `get`.

The manual: all processes of a life get the same step, need no barrier, and may share out the parts
in any way. Here one of them puts no part. With --control it resumes and reads before the others put.
"""

# Expected to fail: bug 422.

from job import CONTROL, run


def scenario(job):
    writer, slow, slower = model = job.ranks(3)
    for process in model:
        process.must("saved = store.checkpoints('model', 2)")
    writer.must("saved.resume(1); saved.put(1, 0, [1]); saved.put(1, 1, [1])")
    assert writer("saved.resume(2)") == 1
    go_on = "for step in 2, 3: saved.put(step, 0, [2]); saved.put(step, 1, [2])"
    assert slow("saved.resume(2)") == 1
    if not CONTROL:
        writer.must(go_on)
    has_state = slow("saved.get(1, 0) is not None")
    step = slower("try: got = saved.resume(2)\nexcept holdfast.Conflict as e: got = str(e)\ngot")
    return (step != 1 or not has_state) and f"the step can be read: {has_state}; resume: {step}"


run(scenario)
