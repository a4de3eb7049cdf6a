"""With no fault, a writer that reads its own part back after a monitor has called latest() makes
the other writers get Conflict.
"""

from procs import CONTROL, run, together


def put(step):
    return f"saved.put({step}, store.rank, numpy.full(4, {step}))"


def scenario(job):
    ranks = job.ranks(3)
    resume = "saved = store.checkpoints('model', 3); saved.latest(); store.barrier('resumed'); None"
    assert together(ranks, resume) == [None] * 3
    for rank in ranks:
        rank.must(put(1))
    assert job.guest()(f"store.checkpoints('model', 3, keep={0 if CONTROL else 2}).latest()") == 1
    for rank in ranks:
        rank.must(put(2))
    assert ranks[0]("int(saved.get(saved.latest(), store.rank)[0])") == 2
    answers = [rank(put(3)) for rank in ranks]
    assert set(answers) <= {None, "Conflict"}, answers
    return any(answers) and f"nothing failed or restarted, and the next puts give {answers}"


run(scenario)
