"""A writer that calls latest() between two puts of one part is taken for a restart, and its fellow
gets Conflict.
"""

from job import CONTROL, run, together


def scenario(job):
    a, b = job.ranks(3)[:2]
    together([a, b], "saved = store.checkpoints('model', 2); saved.resume(1)")
    assert together([a, b], "saved.put(1, store.rank, [1])") == [None] * 2
    a.must("saved.put(2, 0, [1])")
    assert CONTROL or a("saved.latest()") == 1
    a.start("saved.put(2, 0, [2])")  # It waits until the first save is whole.
    a.done(1)
    puts = [b(f"saved.put({step}, 1, [2])") for step in range(2, 3)]
    assert a.answer() is None
    latest = b("store.checkpoints('model', 2, keep=0).latest()")
    return latest != 2 and f"the fellow's puts give {puts}, and the latest step is {latest}"


run(scenario)
