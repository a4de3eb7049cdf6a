"""A checkpoint's put ends Conflict, "this part was not saved", though it made its step whole.

ensembles.md says that a put which fails after it has taken effect ends Unknown, and api.md that
after Conflict the write did not happen. Here a writer of a one-part model is paused during a put.
A successor resumes from that very step, reads its bytes, and saves two more steps. The first writer
wakes, and is told that its part was not saved. So a program that counts its saves, or frees its
inputs only once they are saved, disagrees with the store.

The control's successor saves no further step. Needs NumPy.
"""

import random
import time

from job import CONTROL, run

WRITE = """
saved = store.checkpoints(name, parts=1, keep=2)
saved.resume_alone()
step, said = 0, None
while said is None:
    step += 1
    try:
        saved.put(step, 0, numpy.full(100, step))
    except holdfast.Error as error:
        said = f"{type(error).__name__}: {error}"
step, said
"""
SUCCEED = """
saved = store.checkpoints(name, parts=1, keep=2)
step = saved.resume_alone()
first = None if step is None else int(saved.get(step, 0)[0])
for later in range(1, more + 1):
    saved.put((step or 0) + later, 0, numpy.zeros(100))
first
"""


def scenario(job):
    successor, *_ = job.ranks(5)
    writer = job.guest()
    for attempt in range(150):
        name = f"model{attempt}"
        writer.start(WRITE, name=name)
        time.sleep(random.uniform(0.03, 0.05))
        writer.pause()
        resumed_from = successor(SUCCEED, name=name, more=0 if CONTROL else 2)
        writer.resume()
        step, said = writer.answer()
        if step == resumed_from and not said.startswith("Unknown"):
            return f"in try {attempt + 1} a successor read step {step}, whose put ended {said}"


run(scenario)
