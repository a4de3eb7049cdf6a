"""A read-only monitor that polls latest() keeps a model of guests from ever saving again after
one respawn.
"""

import time

from procs import CONTROL, run, together

MODEL = """
import threading
conflicts = 0
def model():
    global conflicts
    step = first or 0
    while True:
        time.sleep(0.5)  # Computes.
        try: saved.put(step + 1, part, numpy.zeros(100)); step += 1
        except holdfast.Conflict: conflicts += 1; step = saved.latest() or 0
threading.Thread(target=model, daemon=True).start()
"""
MONITOR = """
import threading
def monitor():
    while True: store.checkpoints('model', 4).latest(); time.sleep(0.05)
threading.Thread(target=monitor, daemon=True).start()
"""


def writer(job, part):
    process = job.guest()
    process.must(f"part = {part}; saved = store.checkpoints('model', 4); first = saved.latest()")
    return process


def scenario(job):
    rank = job.ranks(5)[0]

    def latest():
        return rank("store.checkpoints('model', 4).latest()")  # A rank takes no ticket.

    model = [writer(job, part) for part in range(4)]
    together(model, MODEL)
    if not CONTROL:
        job.guest().must(MONITOR)
    time.sleep(5)
    assert together(model, "conflicts") == [0] * 4 and latest() >= 5
    model[3].kill()
    model[3] = writer(job, 3)
    model[3].must(MODEL)
    time.sleep(5)
    before = latest()
    time.sleep(30)
    print(
        f"latest is {before} 5 s after the respawn, and {latest()} 30 s later; conflicts: {together(model, 'conflicts')}"
    )
    return latest() < before + 10 and "the model no longer gets on"


run(scenario)
