"""A member's prefix is erased while its model still saves, and the model is then stopped. From then
on every resume under that name gives a step whose parts are gone.

In the control the model stops first.
"""

import time

from job import CONTROL, run

PARTS = 4
MODEL = """
saved = store.checkpoints(f"{member}/state", parts)
saved.resume_alone()
puts = 0
while f"stop/{member}" not in store:
    saved.put(puts // parts, puts % parts, numpy.ones(100))
    puts += 1
"""
RESTART = "saved = store.checkpoints(f'{member}/state', parts); saved.resume_alone()"


def scenario(job):
    model, boss, *_ = job.ranks(5)
    end, member = time.monotonic() + 20, 0
    while time.monotonic() < end:
        member += 1
        model.start(MODEL, member=member, parts=PARTS)
        time.sleep(0.01)
        erase, stop = f"_ = store.erase_prefix('{member}/').wait()", f"store['stop/{member}'] = b''"
        boss.must(stop if CONTROL else f"{erase}; {stop}")
        assert model.answer() in (None, "Conflict")
        if CONTROL:
            boss.must(erase)
        step = boss(RESTART, member=member, parts=PARTS)
        if step is None:
            continue
        sizes = [boss(f"saved.get({step}, {part}).size") for part in range(PARTS)]
        if "Lost" in sizes:
            again = boss(RESTART)
            return f"member {member} resumes from step {step}, with {sizes}; and next from {again}"
    return None


run(scenario)
