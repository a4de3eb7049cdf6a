"""Saving a whole step again overwrites it part by part, so one kill leaves latest naming a mixed
step.
"""

from job import CONTROL, run, together

SIZE = 5
AGAIN = 3 if CONTROL else 2  # The control saves the second state under a new step.
OPEN = "saved = store.checkpoints('model', parts=store.size, keep=2)"


def put(step, state):
    return f"saved.put({step}, store.rank, numpy.full(4, {state}))"


def scenario(job):
    ranks = job.ranks(SIZE)
    together(ranks, OPEN + "; saved.resume_all()")
    for step in (1, 2):
        assert together(ranks, put(step, 10 * step)) == [None] * SIZE
    # The model corrects step 2 and saves it again. Rank 4 is killed before its put.
    assert together(ranks[:4], put(AGAIN, 21)) == [None] * 4
    ranks[4].kill()
    (ranks[4],) = job.ranks(SIZE, [4])
    resumed = together(
        ranks, OPEN + "; step = saved.resume_all(); step, int(saved.get(step, store.rank)[0])"
    )
    print("(step, state) that each rank resumes from:", resumed)
    return (
        len(set(resumed)) > 1
        and "latest names a step that is half the first save and half the second"
    )


run(scenario)
