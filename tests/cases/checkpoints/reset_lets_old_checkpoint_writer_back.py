"""After `recover --reset-lost`, a replaced checkpoint writer's puts are accepted, and the
current writer gets Conflict.
"""

from job import CONTROL, run
from losing import lose_and_reset

MODELS = 40


def scenario(job):
    ranks = job.ranks(12, copies=3)
    old, new = job.guest(), job.guest()
    for life, each in enumerate((old, new), 1):
        each.must(f"""
models = [store.checkpoints(f'model/{{m}}', 2) for m in range({MODELS})]
def put(saved, step, part):
    try: saved.put(step, part, numpy.full(1, {life})); return 'saved'
    except holdfast.Conflict: return 'Conflict'
for saved in models: saved.resume_alone(); put(saved, {life}, 0); put(saved, {life}, 1)""")
    assert set(old("[put(saved, 2, 0) for saved in models]")) == {"Conflict"}
    dead = job.holders("key")[: 2 if CONTROL else 3]
    lose_and_reset(job, ranks, dead)
    by_old, by_new = (each("[put(saved, 3, 0) for saved in models]") for each in (old, new))
    print(
        f"of {MODELS} models, {by_old.count('saved')} took the replaced writer's put, and {by_new.count('Conflict')} refused the current one's"
    )
    return "saved" in by_old and "the replaced writer has taken the model back"


run(scenario)
