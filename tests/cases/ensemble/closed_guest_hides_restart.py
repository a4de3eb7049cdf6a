"""A model's guest that ends in good order before its put hides a restart, and a step of two lives
becomes whole.

Every process follows the manual's recipe, and has one part. With --control the same guests are
killed instead of closing their stores.
"""

from procs import CONTROL, run, together


def start_life(job, name, life, resumes_from):
    model = [job.guest() for _ in range(2)]
    for part, process in enumerate(model):
        process.must(f"part, life = {part}, {life}")
    got = together(model, f"saved = store.checkpoints({name!r}, 2); saved.latest()")
    assert got == [resumes_from] * 2, got
    if resumes_from:
        together(model, f"_ = saved.get({resumes_from}, part)")
    return model


def put(process, step):
    return process(f"saved.put({step}, part, numpy.full(4, life))") or "acknowledged"


def stop(process):
    """As a program does that handles SIGTERM by returning, or by sys.exit(0)."""
    if not CONTROL:
        process.must("store.close()")
    process.kill()


def scenario(job):
    reader = job.ranks(5)[0]
    faults = []
    for name in "stopped-twice", "woken":
        for process in start_life(job, name, 1, None):
            assert put(process, 1) == "acknowledged"
            stop(process)
        old = start_life(job, name, 2, 1)
        if name == "stopped-twice":  # No fault at all: two short lives, each told to stop.
            puts = [put(old[0], 2)]
            stop(old[0]), stop(old[1])
            new = start_life(job, name, 3, 1)
            stop(new[0])
            puts.append(put(new[1], 2))
        else:  # Bug 81: one process hangs, its fellow is told to stop, and the model is restarted.
            old[1].pause()
            stop(old[0])
            new = start_life(job, name, 3, 1)
            puts = [put(new[0], 2)]
            old[1].resume()
            puts += [put(old[1], 2)]
        reader.must(f"seen = store.checkpoints({name!r}, 2)")
        step = reader("seen.latest()")
        lives = reader(f"[int(seen.get({step}, part)[0]) for part in range(2)]")
        print(f"{name}: puts {puts}; latest is {step}, with parts of the lives {lives}")
        if len(set(lives)) > 1:
            faults.append(f"{name}: the whole step {step} has parts of the lives {lives}")
    return "; ".join(faults)


run(scenario)
