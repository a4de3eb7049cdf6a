"""After Unknown from finish or a checkpoint's put, settle reports success, though the task or
the step was never saved.
"""

import time

from job import CONTROL, run

SETTLE = """
def until_known(call):  # As the table of errors in docs/api.md says.
    while True:
        try: return "returned", call()
        except holdfast.Unavailable: continue
        except holdfast.Unknown as error: ticket = error.ticket
        if REPEAT: continue
        time.sleep(1)
        while True:
            try: result = store.settle(ticket); break
            except holdfast.Unknown: pass
            except (holdfast.Conflict, holdfast.InvalidArgument): result = None; break
        if result is not None: return "settled", result
"""


def scenario(job):
    ranks = job.ranks(5)
    faults = []

    def guest(rank):
        each = job.process(node=f"n{rank}")
        each.must(f"store = holdfast.attach(); REPEAT = {CONTROL}" + SETTLE)
        return each

    def stall(rank):
        ranks[rank].pause()
        time.sleep(0.95)
        ranks[rank].resume()  # The guest's rank.

    worker = guest(4)
    worker.must("ledger = store.ledger('cycle', 1); task = next(ledger)")
    worker.start("time.sleep(0.1); until_known(lambda: task.finish(bytes(100)))")
    stall(4)
    told, there = worker.answer(), worker("ledger.progress(), ledger.result(0) is not None")
    print("finish:", told, "; progress and whether there is a result:", there)
    if there != (1, True):
        faults.append("finish")
    for turn in range(15):
        time.sleep(0.3)
        writer = guest(turn % 5)
        writer.start(f"""
saved, step, end = store.checkpoints('model/{turn}'), 0, time.time() + 0.5
while time.time() < end:
    step += 1; told = until_known(lambda: saved.put(step, 0, numpy.ones(4)))
told, step, saved.latest()""")
        time.sleep(0.2)
        stall(turn % 5)
        told, step, latest = writer.answer()
        writer.kill()
        if latest != step:
            print(f"put of step {step}: {told}; latest() is {latest}")
            faults.append("checkpoint put")
            break
    return faults and f"settle reports success for a {' and a '.join(faults)} that did not happen"


run(scenario)
