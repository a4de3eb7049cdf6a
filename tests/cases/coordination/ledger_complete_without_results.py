"""After `recover --reset-lost`, a ledger says that all tasks are finished, though up to 30% have
no result.
"""

from job import CONTROL, run
from losing import lose_and_reset

SIZE, LEDGERS, TASKS = 12, 10, 2000


def scenario(job):
    ranks = job.ranks(SIZE, copies=3)
    guest = job.guest()
    guest.must(f"""
for name in range({LEDGERS}):
    for task in store.ledger(f'cycle/{{name}}', {TASKS}, lease=2):
        task.finish(b'result')
        if name % 2 and task.index % 1000 == 500: break  # Every other ledger is left under way.
""")
    for key in range(100):  # Three holders of one range, none of them rank 0.
        dead = job.holders(str(key))[:3]
        if 0 not in dead:
            break
    if CONTROL:
        dead = dead[:2]
    lose_and_reset(job, ranks, dead)
    wrong = 0
    for name in range(LEDGERS):
        got = ranks[0](
            f"""
ledger = store.ledger('cycle/{name}', {TASKS}, lease=2); left = sum(task.finish(b'result') for task in ledger)
left, ledger.progress(), sum(ledger.result(i) is None for i in range({TASKS}))""",
            30,
        )
        print(f"ledger {name} (tasks finished now, progress, results that are None):", got)
        if not isinstance(got, tuple):
            return f"a ledger's loop gave: {got}"
        wrong += got[1] == TASKS and got[2] > 0
    return (
        wrong and f"{wrong} of {LEDGERS} ledgers say that all tasks are finished, but lack results"
    )


run(scenario)
