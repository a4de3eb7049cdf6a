"""Writers that are paused just before they commit a large array on an absent key, and consumers
that wait for it. The library's list of uploads is watched only to time the pause.
"""

import os
import time

STOP = """
import os, signal
uploads = key + "\\0holdfast1/uploads"
store.wait(uploads, store.wait(uploads, timeout=20).version, timeout=20)
os.kill({pid}, signal.SIGSTOP)
time.sleep(0.02)
key in store
"""
CONSUME = """
item = store.wait(key, timeout=20)
array = store.get_array(key)
item.version, None if array is None else array.shape
"""


def absent_after_wait(job, pause_seconds, meanwhile="None"):
    """The consumers run `meanwhile` at the end of the pause."""
    ranks = job.ranks(7)
    consumers, writers = ranks[:2], ranks[5:]
    core = {min(os.sched_getaffinity(0))}
    for one in ranks:  # On one core the consumer, which wakes first, runs first.
        for thread in map(int, os.listdir(f"/proc/{one.process.pid}/task")):
            os.sched_setaffinity(thread, core)
            if one in writers:
                os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
    keys = [
        next(k for n in range(999) if job.holders(k := f"field/{w}/{n}")[0] < 5) for w in range(2)
    ]
    late = []
    for key, writer, consumer in zip(keys, writers, consumers):
        consumer.start(f"key = {key!r}" + STOP.format(pid=writer.process.pid))
        time.sleep(0.1)
        writer.start(f"store.put_array({key!r}, numpy.ones(1_100_000))")
        late.append(not consumer.answer())
    print("paused before their commits:", late)
    time.sleep(pause_seconds)
    faults = 0
    for writer, consumer, is_late in zip(writers, consumers, late):
        if is_late:
            consumer(meanwhile)
        consumer.start(CONSUME)
        time.sleep(0.1)
        writer.resume()
        version, shape = consumer.answer()
        print(f"wait saw {version}, get_array then gave {shape}, put_array gave {writer.answer()}")
        faults += shape is None
    return faults and f"{faults} of 2 arrays were absent after a wait had seen them"
