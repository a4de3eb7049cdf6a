"""Writers that are paused just before they commit a large array on an absent key, and consumers
that wait for it. The library's own keys are watched only to time the pause.
"""

import os
import time

# Defines a function in a rank, which gives the key of a chunk of an array's newest upload.
CHUNKS = """
def chunk_of(key, index):
    item = store.get(key + "\\0holdfast1/uploads")
    numbers, number, shift = [], 0, 0
    for byte in item.value if item else b"":
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            numbers, number, shift = [*numbers, number], 0, 0
    upload = numbers[-((len(numbers) - 1) // numbers[0])] if item else 0
    return f"{key}\\0holdfast1/chunk/{upload:x}/{index}"
"""
STOP = """
import os, signal
store.wait(key + "\\0holdfast1/uploads", timeout=20)
for chunk in [chunk_of(key, index) for index in range(3)]: store.wait(chunk, timeout=20)
os.kill({pid}, signal.SIGSTOP)
time.sleep(0.02)
key in store
"""
CONSUME = """
item = store.wait(key, timeout=20)
{kill}
array = store.get_array(key)
item.version, None if array is None else array.shape
"""


def is_caught(writer, consumer, key):
    """Leaves the writer paused if it has yet to commit."""
    consumer.start(f"key = {key!r}" + CHUNKS + STOP.format(pid=writer.process.pid))
    time.sleep(0.1)
    writer.start(f"store.put_array({key!r}, numpy.ones(1_100_000))")
    if not consumer.answer():
        return True
    writer.resume()
    writer.answer()
    return False


def absent_after_wait(job, pause_seconds, meanwhile="None", kills=False):
    """The consumers run `meanwhile` at the end of the pause. With `kills`, each kills its writer
    once the wait has ended, and that rank is started again.
    """
    ranks = job.ranks(7)
    consumers, writers = ranks[:2], ranks[5:]
    core = {min(os.sched_getaffinity(0))}
    for one in ranks:  # On one core the consumer, which wakes first, runs first.
        for thread in map(int, os.listdir(f"/proc/{one.process.pid}/task")):
            os.sched_setaffinity(thread, core)
            if one in writers:
                os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
    keys = (k for n in range(999) if job.holders(k := f"field/{n}")[0] < 5)
    late = []
    for writer, consumer in zip(writers, consumers):
        late.append(any(is_caught(writer, consumer, next(keys)) for _ in range(20)))
    assert any(late), "no writer was paused before its commit"
    print("paused before their commits:", late)
    time.sleep(pause_seconds)
    faults = 0
    for writer, consumer, is_late in zip(writers, consumers, late):
        if not is_late:
            continue
        consumer(meanwhile)
        kill = f"os.kill({writer.process.pid}, signal.SIGKILL)" if kills else ""
        consumer.start(CONSUME.format(kill=kill))
        time.sleep(0.1)
        writer.resume()
        if kills:
            writer.process.wait(30)
            job.ranks(7, [ranks.index(writer)])
        version, shape = consumer.answer()
        put = "no answer" if kills else writer.answer()
        print(f"wait saw {version}, get_array then gave {shape}, put_array gave {put}")
        faults += shape is None
    return faults and f"{faults} of {sum(late)} arrays were absent after a wait had seen them"
