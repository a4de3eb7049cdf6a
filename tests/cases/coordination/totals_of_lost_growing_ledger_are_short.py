"""After a reset, `failed`, `retry_failed` and the count of a retired growing ledger are silently short.

One ledger is retired before the reset, and must keep its count. The job and its snapshot must agree.
In the control nothing is lost or reset.
"""

from job import CONTROL, run
from losing import lose_and_reset

WORK = """
early, late, unretired = ledgers = [store.growing_ledger(name, 1) for name in "abc"]
for search in ledgers:
    search.seal()
    for task in search:
        word = task.payload
        task.finish(word, more=[word + b"a", word + b"b"] if len(word) < 5 else [])
early.retire()
"""


def scenario(job):
    ranks, guest = job.ranks(8, copies=3), job.guest()
    guest.must(WORK)
    if not CONTROL:
        lose_and_reset(job, ranks, job.holders("key"))
    guest.must("late.retire()")
    guest.must(f"keys = store.snapshot('{job.root}/saved').wait()")
    guest.must(f"import holdfast; saved = holdfast.open_snapshot('{job.root}/saved')")
    wanted = {"unretired.retry_failed()": 0 if CONTROL else "Lost"}
    for source in "store", "saved":
        for name in "abc":
            ledger, is_whole = f"{source}.growing_ledger('{name}', 1)", CONTROL or name == "a"
            wanted[ledger + ".progress()"] = 63 if is_whole else "Lost"
            wanted[f"len({ledger}.failed())"] = 0 if is_whole else "Lost"
    wrong = {call: got for call, answer in wanted.items() if (got := guest(call)) != answer}
    return wrong and str(wrong)


run(scenario)
