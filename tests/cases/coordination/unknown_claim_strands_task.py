"""A claim that ends Unknown, and is repeated as the manual allows, strands a task for a whole
lease, or for ever.
"""

import time

from job import CONTROL, run, together

WORK = """
def again(call):
    while True:
        try: return call()
        except (holdfast.Unknown, holdfast.Unavailable): time.sleep(0.1)
for task in claimed: again(task.finish)  # A claim can get through before the pause takes hold.
while task := again(lambda: next(ledger, None)): again(task.finish)
"""


def scenario(job):
    ranks = job.ranks(3, retry_for=0)
    answers = []
    for attempt in range(
        6
    ):  # The write takes effect only if the rank that stays awake leads the page's range.
        worker, others = (
            ranks[attempt % 3],
            [rank for rank in ranks if rank is not ranks[attempt % 3]],
        )
        together(ranks, f"ledger = store.ledger('cycle-{attempt}', 100, lease=None); claimed = []")
        assert worker("next(ledger).finish()") is True
        for rank in others:
            rank.pause()
        began = time.time()
        if not CONTROL:
            answers.append(worker("claimed.append(next(ledger))"))
            print("the claim during the pause:", answers[-1])
        time.sleep(3 - (time.time() - began))
        for rank in others:
            rank.resume()
        time.sleep(3)
        worker.start(WORK)
        if worker.answer(20) == "no answer":
            progress = others[0]("ledger.progress()")
            other = others[0](WORK, 20)
            return f"{progress} of 100 tasks are finished; the loop has hung for 40 s, and another rank's gives: {other}"
        if CONTROL and attempt == 2:
            break
    assert CONTROL or "Unknown" in answers, "no claim ended Unknown"


run(scenario)
