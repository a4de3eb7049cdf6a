"""A guest is paused while it erases a cycle's keys. A late worker meanwhile claims the cycle's
finished tasks again, and `finish` is true a second time.

In the control the erasure ends first.
"""

from job import CONTROL, run

TASKS, KEYS = 200, 200_000
FILL = f"""
store.put_many({{f"{{cycle}}/a/{{n}}": b"" for n in range({KEYS // 2})}})
store.put_many({{f"{{cycle}}/b/{{n}}": b"" for n in range({KEYS // 2})}})
sum(task.finish() for _, task in zip(range({TASKS}), store.ledger(f"{{cycle}}/tasks", {TASKS})))
"""
AWAIT_SOME = "while store.get_many([f'{cycle}/a/{n}' for n in range(50)]).count(None) < 15: pass"
WORK = """
wins = 0
for task in ledger: wins += task.finish()
"""


def scenario(job):
    (first, late, *_), eraser = job.ranks(5), job.guest()
    for cycle in range(8):
        assert first(FILL, cycle=cycle) == TASKS
        late.must(f"ledger = store.ledger('{cycle}/tasks', {TASKS})")
        first.start(AWAIT_SOME)
        eraser.start(f"store.erase_prefix('{cycle}/').wait()")
        first.answer()
        eraser.done(60) if CONTROL else eraser.pause()
        late(WORK)
        eraser.resume()
        eraser.answer()
        if wins := late("wins"):
            return f"in cycle {cycle}, finish was true a second time for {wins} tasks"
    return None


run(scenario)
