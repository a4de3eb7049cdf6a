"""Retires 1,000 small ledgers, and later opens their names again."""

# One after the other, so many ledgers would take minutes where a round trip is slow.
WORK = """
from concurrent.futures import ThreadPoolExecutor

def work(number, retires):
    try:
        ledger = store.ledger(f"cycle/{number}", 3)
    except holdfast.Lost:
        return "lost"
    finished = [task.finish() for task in ledger]
    if retires:
        assert all(finished)
        ledger.retire()
    return "ran" if any(finished) else "retired"

def work_on_all(retires):
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(work, range(1000), [retires] * 1000))
"""


def retire_all(process):
    process.must(WORK + "assert work_on_all(retires=True) == ['ran'] * 1000")


def reopen(process):
    """How many had tasks finished again, and the numbers of those whose opening was Lost."""
    process.must(WORK + "ends = work_on_all(retires=False)")
    again = process("ends.count('ran')")
    lost = process("[number for number, end in enumerate(ends) if end == 'lost']")
    assert isinstance(again, int), again
    print(f"{again} ran again, and {len(lost)} are Lost")
    return again, lost
