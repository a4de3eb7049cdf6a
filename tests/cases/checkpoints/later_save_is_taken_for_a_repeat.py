"""A step is saved a second time, and all its puts are OK, but readers still get the first save. One put
of the second save was taken for the repeat of a put that had ended in an error long before.

The model's last put of step N ends `Unknown` while the ranks are paused. `latest()` then shows that
the step is whole, so the model does not repeat it, and begins step N+1. Before that is whole it
saves step N again, with a new part 0 and an unchanged part 1. The same handle has just begun that
save with part 0, so the put of part 1 is no repeat.

Promise: checkpoints.h: "A step that is put again is replaced once it has all its parts again."

With --control the model repeats the failed put at once. Several models run side by side, as the
pause must meet a put after it has stored its part. Needs NumPy.
"""

import time

from job import CONTROL, run

MODEL = """
def patiently(call):
    for _ in range(100):
        try:
            return call()
        except (holdfast.Unavailable, holdfast.Unknown):
            time.sleep(0.1)
    raise TimeoutError

def save_until_error(name):
    saved = store.checkpoints(name, parts=2, keep=3)
    saved.resume_alone()
    started.release()
    for step in range(1, 10**9):
        for part in 0, 1:
            try:
                saved.put(step, part, numpy.zeros(4))
            except (holdfast.Unavailable, holdfast.Unknown):
                stopped.append((saved, step, part))
                return

def begin(trial):
    global started, stopped, threads
    started, stopped = threading.Semaphore(0), []
    threads = [threading.Thread(target=save_until_error, args=(f"{trial}/{n}",)) for n in range(24)]
    for thread in threads:
        thread.start()
    for thread in threads:
        assert started.acquire(timeout=30)

def save_again(repeats):
    seen = []
    for saved, step, part in stopped:
        if part != 1 or patiently(saved.latest) != step:
            continue
        if repeats:
            saved.put(step, 1, numpy.zeros(4))
        saved.put(step + 1, 1, numpy.zeros(4))
        saved.put(step, 0, numpy.ones(4))
        saved.put(step, 1, numpy.zeros(4))
        seen.append(saved.get(step, 0).tolist())
    return seen
"""


def scenario(job):
    ranks, guest, seen = job.ranks(3), job.guest(retry_for=0), []
    guest.must(MODEL)
    for trial in range(10):
        guest.must(f"begin({trial})")
        time.sleep(0.3)
        for rank in ranks:
            rank.pause()
        guest.must("for thread in threads: thread.join()")
        for rank in ranks:
            rank.resume()
        job.until_safe(3)
        time.sleep(1)
        got = guest(f"save_again({CONTROL})")
        seen += got if isinstance(got, list) else []
        if len(seen) >= 2:
            break
    assert seen, "no put failed after it had made its step whole"
    stale = sum(part != [1.0] * 4 for part in seen)
    print(f"{len(seen)} models saved their step again, and {stale} then read the first save")
    return stale and "all puts of the second save were OK, and get gives the first"


run(scenario)
