"""A Python signal handler that saves a checkpoint or renews a claim hangs for ever, if it interrupts
a call on the same handle that has had to wait 0.1 s.

The other ranks stall for 0.6 s. With --control the signal comes after the stall.
"""

import signal
import time

from job import CONTROL, run

CASES = {
    "checkpoints": (
        "saved = store.checkpoints('model', 1); _ = saved.latest()",
        "saved.put(1000, 0, [1.0])",  # On the batch system's warning.
        "saved.put(1, 0, [1.0])",
    ),
    "ledger": (
        "ledger = store.ledger('tasks', 100); long = next(ledger); short = next(ledger)",
        "long.renew()",  # From a timer.
        "short.finish()",
    ),
}


def ends_in_long_stall(job, name):
    """With retry_for the handler cannot be put off for ever. Its call is then refused."""
    setup, handler, call = CASES[name]
    job.kill_all()
    job.dir += "-long"
    worker, *others = job.ranks(5, retry_for=60)
    worker.must(f"{setup}; import signal; _ = signal.signal(signal.SIGALRM, lambda *_: {handler})")
    for rank in others:
        rank.pause()
    return worker(f"signal.setitimer(0, 0.3); {call}", 20) == "Unavailable"


def scenario(job):
    hung = []
    for name, (setup, handler, call) in CASES.items():
        job.dir = f"{job.root}/{name}"
        worker, *others = job.ranks(5, retry_for=0)
        worker.must(
            f"{setup}; import signal; _ = signal.signal(signal.SIGUSR1, lambda *_: {handler})"
        )
        for rank in others:
            rank.pause()
        worker.start(f"{call}; time.sleep(0.5); 'done'")
        time.sleep(0.3)
        if not CONTROL:
            worker.process.send_signal(signal.SIGUSR1)
        time.sleep(0.3)
        for rank in others:
            rank.resume()
        if CONTROL:
            time.sleep(0.4)
            worker.process.send_signal(signal.SIGUSR1)
        got = worker.answer(10)
        if got == "no answer":
            worker.process.send_signal(signal.SIGINT)
            got = worker.answer(2)
        print(f"{name}: {got}; ranks that are down: {others[0]('store.down_ranks()')}")
        if got == "no answer":
            hung.append(name)
        elif not CONTROL and not ends_in_long_stall(job, name):
            hung.append(name + ", in a long stall")
        job.kill_all()
    return hung and f"{hung}: no return 10 s after the stall, nor after Ctrl-C"


run(scenario)
