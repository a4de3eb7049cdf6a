"""A signal handler's `finish` hangs its process for good, if another thread is finishing that task.

The main thread renews a lease while the job stalls for 5 s. A worker thread finishes the task. A
signal comes, whose handler finishes it too. The handler waits for the worker's lock, and the worker
for the one that the interrupted `renew` holds. With --control there is no signal.
"""

import signal
import time

from job import CONTROL, run

SET_UP = """
import signal, threading
ledger = store.ledger('tasks', 4, lease=600)
task = next(ledger)
told = []
def finish(*_):
    try:
        told.append(task.finish(b'result'))
    except holdfast.Error as error:
        told.append(type(error).__name__)
signal.signal(signal.SIGUSR1, finish)
worker = threading.Timer(0.5, finish)
"""


def scenario(job):
    ranks = job.ranks(3)
    guest = job.guest()
    guest.must(SET_UP)
    for rank in ranks:
        rank.pause()
    time.sleep(0.2)
    guest.start("worker.start(); task.renew(); worker.join(); told")
    time.sleep(1)
    if not CONTROL:
        guest.process.send_signal(signal.SIGUSR1)
    time.sleep(4)
    for rank in ranks:
        rank.resume()
    print("finish gave", told := guest.answer(25))
    assert isinstance(ranks[0]("store.put('alive', b'1')"), int)
    return told == "no answer" and "the process still hangs 25 s after the job went on"


run(scenario)
