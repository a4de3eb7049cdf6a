"""All ranks finish a ledger and sum its results, and the first that is done erases its prefix. The
others then get neither all results nor Lost: they get some, and no error.

In the control it retires the ledger before it erases it.
"""

from job import CONTROL, run, together

TASKS = 100
CYCLE = """
for task in ledger: task.finish(b"1")
total = sum(int(result) for _, result in ledger.results())
if store.rank == 0:
    if retires: ledger.retire()
    store.erase_prefix(prefix).wait()
total
"""


def scenario(job):
    ranks = job.ranks(8)
    for cycle in range(300):
        together(ranks, f"retires, prefix = {CONTROL}, 'cycle/{cycle}/'")
        together(ranks, f"ledger = store.ledger(prefix + 'tasks', {TASKS})")
        totals = together(ranks, CYCLE)
        if set(totals) - {TASKS, "Lost", "Retired"}:
            return f"in cycle {cycle} the sums of {TASKS} results of 1 were {totals}"
    return None


run(scenario)
