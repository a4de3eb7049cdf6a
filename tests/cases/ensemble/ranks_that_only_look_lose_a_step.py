"""Without resume() or the store's barrier, ranks that call latest() and never put cost a model its
first step, with no fault.
"""

# Expected to fail: bug 196.

from procs import CONTROL, run


def scenario(job):
    ranks = job.ranks(4)
    start = "resume(1)" if CONTROL else "latest()"
    for rank in 2, 0, 3, 1:  # Ranks 0 and 1 write the two parts.
        ranks[rank].must(f"saved = store.checkpoints('model', 2); saved.{start}")
    puts = [rank("saved.put(1, store.rank, [1])") for rank in ranks[:2]]
    assert set(puts) <= {None, "Conflict"}, puts
    latest = ranks[0]("store.checkpoints('model', 2, keep=0).latest()")
    return latest != 1 and f"the puts give {puts}, and the step is not saved"


run(scenario)
