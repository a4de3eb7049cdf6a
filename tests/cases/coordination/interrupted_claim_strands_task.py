"""A signal handler's exception in a ledger's `for` drops a task that had just been claimed. With no
lease nobody ever does that task, and the loop never ends.

The program catches the exception and goes on, every other time with a new handle. With --control
the handler does not raise.
"""

from job import CONTROL, run

WORK = f"""
import signal
class Tick(Exception): pass
class Stuck(Exception): pass
def handler(*_):
    global armed
    if time.time() > last + 5:
        signal.setitimer(signal.ITIMER_REAL, 0)
        raise Stuck
    if armed and {not CONTROL}:
        armed = False
        raise Tick
def work():
    global armed, last, ledger
    ticks = 0
    while True:
        claim = None
        try:
            armed = True
            for claim in ledger: break
            armed = False
            if claim is None: return
        except Tick:
            ticks += 1
            if ticks % 2: ledger = store.ledger("tasks", 2000, lease=None)
            if claim is None: continue
        claim.finish()
        last = time.time()
ledger, armed, last = store.ledger("tasks", 2000, lease=None), False, time.time()
signal.signal(signal.SIGALRM, handler)
signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
try: work()
except Stuck: pass
signal.setitimer(signal.ITIMER_REAL, 0)
ledger.progress()
"""


def scenario(job):
    finished = job.ranks(3)[0](WORK)
    assert isinstance(finished, int), finished
    return finished != 2000 and f"the loop waits for good with {finished} of 2000 tasks finished"


run(scenario)
