"""With no fault, all puts of a step succeed and it is not saved, if ranks call `latest` twice as they
start and one calls it after its put. With --control they call it once as they start.
"""

from procs import CONTROL, run, together


def scenario(job):
    ranks = job.ranks(3)
    looks = "saved.latest(); " * (1 if CONTROL else 2)
    start = (
        f"saved = store.checkpoints('model', parts=store.size); {looks} store.barrier('resumed')"
    )
    assert together(ranks, start) == [[0, 1, 2]] * 3
    answers = []
    for step in 1, 2:
        for rank in ranks:
            answers.append(rank(f"saved.put({step}, store.rank, numpy.ones(100))"))
            if rank is ranks[0]:
                rank("saved.latest()")
        if step == 1:
            latest = ranks[0]("saved.latest()")
    print("puts:", answers, "latest after step 1:", latest)
    return (latest != 1 or any(answers)) and f"the puts give {answers}, and latest was {latest}"


run(scenario)
