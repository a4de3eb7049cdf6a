"""After `recover --reset-lost` has erased lost blocks, checkpoints and ledgers still count them.

Seven of sixteen nodes die. That takes 10+6 blocks, but no range, as is usual since a range has a holder
in each domain. The operator follows docs/recovery.md, and `recover --reset-lost` exits with 0. Then:
- `latest` and every resume give the step whose parts were erased, and its get is Lost. So a model can
  never start again, though an older step is whole.
- A ledger's loop ends at once as if all were finished, and `progress` agrees, though its results are
  gone and `result` is Lost. No task is handed out again.

Promises: checkpoints.h ("After --reset-lost, latest and resume discard steps that lack a part"),
checkpoints.h, and ensemble.h ("tasks whose record or result is gone are handed out and finished
once more").
Control: the seven include all holders of one range, so that is reset too.
Needs: nothing.
"""

from lab import CONTROL, run
from place import Place, until

TASKS = 8


def work(store):
    import numpy

    saved = store.checkpoints("model", parts=1, keep=2)
    saved.resume_alone()
    saved.put(1, 0, numpy.zeros(100))  # Too small to be coded.
    saved.put(2, 0, numpy.ones(100_000))
    for task in store.ledger("cycle", TASKS):
        task.finish(bytes(300_001))


def carry_on(store):
    import holdfast

    def is_lost(read, *arguments):
        try:
            return read(*arguments) is None
        except holdfast.Lost:
            return True

    faults = []
    saved = store.checkpoints("model", parts=1, keep=2)
    for ask in (saved.latest, saved.resume_alone, saved.resume_alone):
        if (step := ask()) is not None and is_lost(saved.get, step, 0):
            faults.append(f"{ask.__name__} gives step {step}, whose part is lost")
    ledger = store.ledger("cycle", TASKS)
    again = sum(task.finish(bytes(300_001)) for task in ledger)
    if lost := sum(is_lost(ledger.result, index) for index in range(TASKS)):
        faults.append(f"the ledger's loop ended after {again} tasks, with {lost} results lost")
    return faults


def scenario(job):
    ranks = job.launch(16, retry_for=30)
    assert (got := ranks[0](work)) is None, got
    until(lambda: job.status()["blocks"]["coded"] == TASKS + 1, "the blocks to be coded", 90)
    # Rank r is in domain r % 4.
    doomed = [3, 7, 11, 15, 2, 6, 10]
    if CONTROL:
        first = job.holders(job.key_where("key", lambda holders: 0 not in holders))
        doomed = list(dict.fromkeys(first + doomed))[:7]
    for rank in ranks:  # The pause leaves no time for a rewrite.
        rank.pause()
    for rank in doomed:
        ranks[rank].kill()
    for rank in ranks:
        rank.resume()
    recover = ["recover", "--accept-old-values", "--dead", *(f"n{rank}" for rank in doomed)]
    until(lambda: "--reset-lost" in Place.tool(job, *recover)[1], "recover to report the loss")
    code, said = Place.tool(job, *recover, "--reset-lost")
    print(said)
    assert code == 0 and "lost blocks" in said
    faults = ranks[0](carry_on)
    assert isinstance(faults, list), faults
    return "; ".join(faults)


if __name__ == "__main__":
    run(scenario)
