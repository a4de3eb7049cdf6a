"""Guests that all go back to a copy in memory, with no process replaced and no get, complete the
step that they had begun, unless they name their lives.
"""

# Expected to fail: bug 191.

from procs import CONTROL, run, together


def start(life):
    return f"saved.resume({life})" if CONTROL else "saved.latest()"


def scenario(job):
    reader = job.ranks(3)[0]
    model = [job.guest(), job.guest()]
    assert together(model, f"saved = store.checkpoints('model', 2); {start(1)}") == [None, None]
    model[0].must("saved.put(1, 0, [1])")
    model[1].must("saved.put(1, 1, [1]); saved.put(2, 1, [1])")
    assert together(model, start(2)) == [1, 1]
    model[0].must("saved.put(2, 0, [2])")
    latest = reader("store.checkpoints('model', 2, keep=0).latest()")
    return latest == 2 and "step 2 has parts of two lives"


run(scenario)
