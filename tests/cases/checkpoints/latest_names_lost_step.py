"""After `recover --reset-lost`, latest names a step whose parts are gone, and hides an older
step that is complete.
"""

from job import CONTROL, run
from losing import lose_and_reset

SIZE, MODELS, PARTS = 12, 40, 2


def scenario(job):
    ranks = job.ranks(SIZE, copies=3)
    guest = job.guest()
    guest.must(f"""
for model in range({MODELS}):
    saved = store.checkpoints(f'model/{{model}}', {PARTS}, keep=2); saved.resume_alone()
    for step in (1, 2):
        for part in range({PARTS}): saved.put(step, part, numpy.full(4, step))
ledger = store.ledger('cycle', 2000)
for task in ledger: task.finish(b'result')
field = numpy.arange(5_000_000.0)
for i in range(2): store.put_array(f'field/{{i}}', field)
""")
    for key in range(100):  # Three holders of one range, none of them rank 0.
        dead = job.holders(str(key))[:3]
        if 0 not in dead:
            break
    if CONTROL:
        dead = dead[:2]
    lose_and_reset(job, ranks, dead)
    found = ranks[0](f"""
found = []
for model in range({MODELS}):
    saved = store.checkpoints(f'model/{{model}}', {PARTS}, keep=2)
    found.append((saved.latest(), [s for s in (1, 2) if all(saved.get(s, p) is not None for p in range({PARTS}))]))
found""")
    wrong = [
        (latest, whole) for latest, whole in found if latest is not None and latest not in whole
    ]
    print(
        f"latest names a step with a missing part for {len(wrong)} of {MODELS} models;",
        f"{sum(bool(whole) for _, whole in wrong)} of those have an older step that is complete",
    )
    print(
        "ledger (tasks left to claim, progress, results that are None):",
        ranks[0](
            """
ledger = store.ledger('cycle', 2000); left = sum(task.finish(b'result') for task in ledger)
left, ledger.progress(), sum(ledger.result(i) is None for i in range(2000))""",
            30,
        ),
    )
    print(
        "arrays (key is there, get_array is None, right elements written to out):",
        ranks[0]("""
field = numpy.arange(5_000_000.0); got = []
for i in range(2):
    out = numpy.full(field.size, -1.0)
    got.append((f'field/{i}' in store, store.get_array(f'field/{i}', out=out) is None, int((out == field).sum())))
got"""),
    )
    return wrong and "latest names steps that cannot be read"


run(scenario)
