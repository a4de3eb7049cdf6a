"""With no fault, a writer that calls latest() costs the model a Conflict if a monitor holds a
handle with which it could put, unless the model names its lives.
"""

# Expected to fail: bug 194.

from procs import CONTROL, run, together


def scenario(job):
    ranks = job.ranks(3)
    start = "resume(1)" if CONTROL else "latest(); store.barrier('resumed'); None"
    assert together(ranks, f"saved = store.checkpoints('model', 3); saved.{start}") == [None] * 3
    assert together(ranks, "saved.put(1, store.rank, [1])") == [None] * 3
    assert job.guest()("saved = store.checkpoints('model', 3); saved.latest()") == 1
    assert ranks[0]("saved.latest()") == 1
    answers = together(ranks, "saved.put(2, store.rank, [2])")
    assert set(answers) <= {None, "Conflict"}, answers
    return any(answers) and f"nothing failed or restarted, and the next puts give {answers}"


run(scenario)
