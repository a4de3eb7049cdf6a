"""After `recover --reset-lost`, a put completes a step whose other part was lost, which erases
the only intact step.
"""

from job import CONTROL, run
from losing import lose_and_reset


def scenario(job):
    ranks = job.ranks(8, copies=3)
    writer = job.guest()
    writer.must(f"""
models = [store.checkpoints(f'model/{{m}}', 2, keep={2 if CONTROL else 1}) for m in range(200)]
for saved in models: saved.resume_alone(); saved.put(1, 0, [1]); saved.put(1, 1, [1]); saved.put(2, 0, [2])
def is_intact(saved, step):
    try: return step is not None and all(saved.get(step, part) is not None for part in (0, 1))
    except holdfast.Error: return False""")
    dead = job.holders("key")
    lose_and_reset(job, ranks, dead)
    intact, lost = writer("""
spared = [saved for saved in models if is_intact(saved, 1)]
for saved in spared: saved.put(2, 1, [2])
len(spared), sum(not is_intact(saved, saved.latest()) for saved in spared)""")
    print(
        f"{intact} models had an intact step after the reset; after one more put, {lost} of them have none"
    )
    return lost > 0 and "a successful put destroyed the last intact checkpoint"


run(scenario)
