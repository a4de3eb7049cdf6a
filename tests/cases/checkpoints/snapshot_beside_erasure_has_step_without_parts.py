"""A snapshot is taken while a prefix with checkpoints is erased. In the job that restores it, models
resume from a step whose parts are gone, and do so at every later try.

In the control the erasure begins when the snapshot has ended.
"""

from job import CONTROL, run

MEMBERS = 60
PARTS = 20
OPEN = f"all_saved = [store.checkpoints(f'run/{{m}}', {PARTS}) for m in range({MEMBERS})]"
SAVE = f"""
for saved in all_saved:
    saved.resume_alone()
    for part in range({PARTS}): saved.put(1, part, numpy.ones(10))
for _ in store.put_many({{f"run/key/{{n}}": b"" for n in range(50_000)}}): pass
"""
RESUME = f"""
def is_broken(saved):
    try:
        step = saved.resume_alone()
        return step is not None and not all(saved.get(step, part).size for part in range({PARTS}))
    except holdfast.Lost:
        return True

sum(is_broken(saved) and is_broken(saved) for saved in all_saved)
"""


def scenario(job):
    model, saver, *_ = job.ranks(5)
    for turn, delay in enumerate([0.01, 0.003, 0.02, 0, 0.04]):
        model.must(OPEN + SAVE)
        path = f"{job.root}/saved{turn}"
        saver.start(f"time.sleep({delay}); _ = store.snapshot({path!r}).wait()")
        assert not CONTROL or saver.answer() is None
        model.must("_ = store.erase_prefix('run/').wait()")
        assert CONTROL or saver.answer() is None
        later = job.ranks(3, dir=f"{job.root}/later{turn}", restore=path)[0]
        if broken := int(later(OPEN + RESUME)):
            return f"in turn {turn}, {broken} of {MEMBERS} models resume from a step that is Lost"
    return None


run(scenario)
