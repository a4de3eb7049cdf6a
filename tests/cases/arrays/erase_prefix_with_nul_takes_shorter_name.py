"""`erase_prefix(b"model\\0")` erases the checkpoints and the ledger that are named "model".

The program parts its keys with NUL, and clears those below "model". No name that it gave has that
prefix. With --control it parts them with a slash.
"""

from job import CONTROL, run

PREFIX = b"model/" if CONTROL else b"model\0"


def scenario(job):
    (rank, *_) = job.ranks(3)
    rank.must(f"""
saved, ledger = store.checkpoints("model"), store.ledger("model", 4)
saved.resume(1)
saved.put(7, 0, numpy.ones(3))
wins = [task.finish(b"done") for task in ledger]
store[{PREFIX} + b"scratch"] = b""
""")
    assert rank(f"list(store.scan({PREFIX}))") == [PREFIX + b"scratch"]
    got = rank(f"store.erase_prefix({PREFIX}).wait(), saved.latest(), ledger.progress()")
    return got != (1, 7, 4) and f"erased, latest and progress are {got}, not (1, 7, 4)"


run(scenario)
