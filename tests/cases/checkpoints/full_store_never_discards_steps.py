"""After one writer's death has left steps that are not whole in a full store, no restart can
ever save again.
"""

import time

from job import CONTROL, run, together

PARTS = 4
PUT = "saved.put({}, part, numpy.full(125_000, 1.))"  # 1 MB a part.
# Writers that are ahead leave some room, so plain keys take the rest.
FILL = """
for size in 1_000_000, 30_000, 1000, 0:
    for number in range(500):
        try: store.put(f"other/{size}/{number}", bytes(size))
        except holdfast.Full: pass
"""


def start_model(job, life):
    model = [job.guest(retry_for=0) for _ in range(PARTS)]
    for part, process in enumerate(model):
        process.must(f"part = {part}")
    return model, together(
        model, f"saved = store.checkpoints('model', {PARTS}, keep=2); saved.resume({life})"
    )


def scenario(job):
    ranks = job.ranks(6, memory="64M")

    def used():
        return ranks[0](
            "s = store.status(); s['data']['bytes'] >> 20, round(s['memory']['fullest_rank_ratio'], 2)"
        )

    model, _ = start_model(job, 0)
    for step in range(1, 21):
        assert together(model, PUT.format(step)) == [None] * PARTS
    print("after 20 calm steps (MiB stored, share of the fullest rank's budget):", used())
    model.pop().kill()
    for step in range(21, 23 if CONTROL else 100):
        got = together(model, PUT.format(step))
        if got == ["Full"] * len(model):
            break
    print(f"the survivors stop at step {step}: {got}", used())
    if not CONTROL:
        ranks[0].must(FILL)
        assert ranks[0]("store.put('part', bytes(1_000_000))") == "Full"
    for restart in range(3):
        for process in model:
            process.kill()
        model, latest = start_model(job, restart + 1)
        for _ in range(10):
            got = together(model, PUT.format(21))
            if got == [None] * PARTS:
                return print("step 21 is saved", used())
            time.sleep(0.5)
        print(f"restart {restart}: latest {latest}, the tenth try of step 21: {got}", used())
    return "three restarts, and no put of the next step succeeds: the steps that are not whole still fill the store"


run(scenario)
