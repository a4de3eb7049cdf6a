"""A ledger's retire ends Full, "nothing changed", though it has erased the results and ended the
loops of all workers, with tasks unfinished.

Other keys have filled the store. With --control they have not.
"""

from job import CONTROL, run

FILL = """
n = 0
for size in (30000, 1000, 1):
    refused = 0
    while refused < 200:
        n += 1
        try:
            store.put(f"other/{n}", bytes(size))
        except holdfast.Full:
            refused += 1
"""
LOOK = "ledger.progress(), sum(ledger.result(i) is not None for i in range(12))"


def scenario(job):
    one, other, _ = job.ranks(3, memory="2M")
    for rank in one, other:
        rank.must("ledger = store.ledger('cycle', 12)")
    one("[next(ledger).finish(b'42') for _ in range(6)]")
    before = other(LOOK)
    if not CONTROL:
        one.must(FILL)
    retired, after = one("ledger.retire()"), other(LOOK)
    one("store.erase_prefix('other/').wait()")
    rest = other("[task.finish(b'42') for task in ledger]")
    print(
        f"(progress, results) {before}; retire gave {retired}; then {after}; a loop finished {rest}"
    )
    return retired == "Full" and after != before and "retire ended Full, and the results are gone"


run(scenario)
