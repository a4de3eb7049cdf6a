"""A guest puts part 0 of a first step and closes its store. Its successor puts part 1 first, and the
step mixes two starts, as neither has resumed. With --control each calls `resume_alone`.
"""

from job import CONTROL, run


def scenario(job):
    reader = job.ranks(3)[0]
    puts = []
    for part in 0, 1:
        writer = job.guest()
        writer.must("saved = store.checkpoints('model', 2)")
        writer.must("saved.resume_alone()" if CONTROL else "saved.latest()")
        puts.append(writer(f"saved.put(1, {part}, [{part}])"))
        writer.must("store.close()")
    if reader("store.checkpoints('model', 2).latest()"):
        return "step 1 has parts of two starts"
    return puts != [None if CONTROL else "InvalidArgument"] * 2 and f"the puts end {puts}"


run(scenario)
