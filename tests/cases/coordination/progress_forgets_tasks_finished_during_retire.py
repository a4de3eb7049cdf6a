"""After a retire of a ledger that is being worked on, progress() is for good lower than the
number of true finishes.
"""

from job import CONTROL, run, together


def scenario(job):
    ranks = job.ranks(5)
    assert set(together(ranks, "ledger = store.ledger('cycle', 1_000_000)")) == {None}
    tasks = "zip(range(500), ledger)" if CONTROL else "enumerate(ledger)"
    for each in ranks[1:]:
        each.start(f"sum(task.finish() for _, task in {tasks})")
    if CONTROL:
        won = sum(each.answer() for each in ranks[1:])
    ranks[0].must("time.sleep(0.3); ledger.retire()")
    if not CONTROL:
        won = sum(each.answer() for each in ranks[1:])
    progress = ranks[0]("ledger.progress()")
    print(f"finish was true {won} times; progress() gives {progress}")
    return progress != won and "progress is wrong for good"


run(scenario)
