"""A part from before a rollback completes a step, though its writer had begun to put it again first.

Two ranks save step 1, and rank 0 its part of step 2. Both call `latest` and go back to a copy in
memory. Rank 0 puts a large part of step 2 again, and rank 1 puts its own 0.1 s later. Both succeed.
With --control rank 1 waits until rank 0's put has ended.
"""

import time

from procs import CONTROL, run, together


def scenario(job):
    first, second, reader = job.ranks(3, memory="1GiB")
    model = [first, second]
    assert together(model, "saved = store.checkpoints('model', 2); saved.latest()") == [None, None]
    assert together(model, "saved.put(1, store.rank, [1])") == [None, None]
    first.must("saved.put(2, 0, [1]); state = numpy.full(50_000_000, 2)")
    assert together(model, "saved.latest()") == [1, 1]
    first.start("saved.put(2, 0, state)")
    time.sleep(0.1)
    assert not first.done() and (not CONTROL or first.done(60))
    second.must("saved.put(2, 1, [2])")
    assert first.answer() is None
    reader.must("saved = store.checkpoints('model', 2)")
    print("lives of step 2:", lives := reader("[int(saved.get(2, p)[0]) for p in (0, 1)]"))
    return lives != [2, 2] and "step 2 has parts of two lives, and both new puts succeeded"


run(scenario)
