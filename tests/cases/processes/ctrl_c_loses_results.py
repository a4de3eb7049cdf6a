"""Ctrl-C loses results that a Python queue, task or scan has taken, and never yields them.

The program catches KeyboardInterrupt and goes on. It gathers with list.extend, so none of its own
statements can drop a result. With --control the handler does nothing.
"""

from job import CONTROL, run


def scenario(job):
    ranks = job.ranks(3)
    ranks[0].must(f"""
import itertools, signal
signal.signal(signal.SIGALRM, {"lambda *_: None" if CONTROL else "signal.default_int_handler"})
adds = [holdfast.Call.add(f"n/{{i}}") for i in range(20000)]
def missing(each):
    results = []
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.001)
        results.extend(each())
        while signal.getitimer(signal.ITIMER_REAL)[0]: time.sleep(0.01)
        time.sleep(0.01)
    except KeyboardInterrupt: pass
    if len(results) < len(adds): results.extend(each())
    return len(adds) - len(results)
def of_queue():
    queue = store.queue()
    queue.submit(adds)
    return missing(lambda: itertools.chain.from_iterable(iter(queue.collect, [])))
def of_task():
    task = store.batch_async(adds)
    while not task.done(): time.sleep(0.01)
    return missing(task.wait)
def of_scan():
    keys = store.scan("n/")
    return missing(lambda: keys)
""")
    faults = []
    for kind in "queue", "task", "scan":
        missing = [ranks[0](f"of_{kind}()") for _ in range(10)]
        print(f"results missing from each {kind}:", missing)
        assert "no answer" not in missing
        faults += [kind] * any(missing)
    return faults and f"an interruption lost results of: {', '.join(faults)}"


run(scenario)
