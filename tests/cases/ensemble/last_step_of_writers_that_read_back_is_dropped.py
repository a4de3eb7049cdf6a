"""Without resume(), all puts of a last step succeed and it is not saved, if two writers each call
latest() and read their own parts while it is unfinished. With --control they read with keep=0.
"""

# Expected to fail: bug 682.

from procs import CONTROL, run, together


def scenario(job):
    a, b = ranks = job.ranks(2)
    together(ranks, "saved = store.checkpoints('model', 2); saved.latest(); store.barrier('go')")
    together(ranks, "reader = " + ("store.checkpoints('model', 2, keep=0)" if CONTROL else "saved"))
    assert together(ranks, "saved.put(1, store.rank, [1])") == [None, None]
    answers = [a("saved.put(2, 0, [2])")]
    together(ranks, "reader.get(reader.latest(), store.rank); None")
    answers.append(b("saved.put(2, 1, [2])"))
    latest = a("store.checkpoints('model', 2, keep=0).latest()")
    return latest != 2 and answers == [None, None] and f"both puts succeed, and latest is {latest}"


run(scenario)
