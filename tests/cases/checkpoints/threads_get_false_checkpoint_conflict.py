"""Threads that put a rank's first checkpoint parts together get Conflict for a restart that
never happened, and the step is not saved.
"""

from job import CONTROL, run, together


def scenario(job):
    ranks = job.ranks(3)
    together(
        ranks,
        f"""
from concurrent.futures import ThreadPoolExecutor
pool = ThreadPoolExecutor({1 if CONTROL else 4})
def put(part):
    try: saved.put(1, part, numpy.ones(4)); return "saved"
    except holdfast.Conflict: return "Conflict"
""",
    )
    wrong = 0
    for model in range(
        20
    ):  # The manual's recipe, on a new name. Each rank has one handle and four parts.
        got = together(
            ranks,
            f"""
saved = store.checkpoints('model/{model}', 12); saved.resume_all()
list(pool.map(put, range(4 * store.rank, 4 * store.rank + 4)))""",
        )
        latest = ranks[0](f"store.checkpoints('model/{model}', 12).latest()")
        if latest != 1:
            if not wrong:
                print("puts:", got, "; latest:", latest)
            wrong += 1
    assert ranks[0]("store.down_ranks()") == []
    return wrong and f"{wrong} of 20 models were told of a restart that never happened"


run(scenario)
