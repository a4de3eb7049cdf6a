"""A reset takes the record of some models' checkpoints. Their parts can no longer be read, and yet
stay in memory however many steps the models then save.

In the control there is no reset.
"""

from job import CONTROL, run
from losing import lose_and_reset

MODELS, PARTS, PART_BYTES = 24, 20, 10_000
SAVE = f"""
for model in range({MODELS}):
    saved = store.checkpoints(f"model/{{model}}", {PARTS}, keep=1)
    saved.resume_alone()
    for step in steps:
        for part in range({PARTS}): saved.put(step, part, numpy.ones(size, "u1"))
"""


def scenario(job):
    ranks, writer = job.ranks(8), job.guest()
    assert writer(SAVE, steps=[1], size=PART_BYTES) is None
    if not CONTROL:
        lose_and_reset(job, ranks, job.holders("key"))
    assert writer(SAVE, steps=[2, 3, 4], size=1) is None
    total = job.tool("du")[1].splitlines()[-1]
    print(total)
    old_parts = int(total.split()[1]) // PART_BYTES
    return old_parts > PARTS and f"about {old_parts} parts of step 1 stay, three steps later"


run(scenario)
