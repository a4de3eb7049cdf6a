"""A reset takes a finished ledger's header. The job still reads every result, but a reader of its
snapshot is told that there is no such ledger.

In the control the ledger is opened again before the snapshot.
"""

from job import CONTROL, run
from losing import lose_and_reset

OPEN = "ledgers = [store.ledger(f'{n}/tasks', 10) for n in range(40)]"
WORK = "_ = [task.finish(b'x') for ledger in ledgers for task in ledger]"
COUNT = "len(list(%s.results()))"


def scenario(job):
    ranks, guest = job.ranks(8, copies=3), job.guest()
    guest.must(f"{OPEN}; {WORK}")
    lose_and_reset(job, ranks, job.holders("key"))
    if CONTROL:
        guest.must(OPEN)
    whole = [n for n in range(40) if guest(COUNT % f"ledgers[{n}]") == 10]
    path = job.root + "/saved"
    guest.must("store.snapshot(path).wait(); saved = holdfast.open_snapshot(path)", path=path)
    got = [guest(COUNT % f"saved.ledger('{n}/tasks', 10)") for n in whole]
    wrong = [each for each in got if each != 10]
    return wrong and f"of {len(whole)} ledgers that the job reads whole, the snapshot gives {wrong}"


run(scenario)
