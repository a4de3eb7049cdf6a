"""A large put_array takes effect twice, and undoes a later put_if, if its writer is paused for some
seconds just after its commit: a caretaker makes the upload void.

A consumer waits for the key, and replaces exactly the version that it was told of. The writer is a
guest, which has 60 s before it counts as dead. With --control it is paused for only 0.05 s, in
which the consumer does the same.
"""

# Needs: cores.
import os
import time

from job import CONTROL, run

CONSUME = """
import os, signal
item = store.wait(key, timeout=20)
os.kill({pid}, signal.SIGSTOP)
time.sleep(0.02)
item.version, store.put_if(key, b"taken", item.version)
"""


def scenario(job):
    ranks = job.ranks(3)
    core = {min(os.sched_getaffinity(0))}
    writers = [job.guest() for _ in range(8)]
    for one in ranks + writers:  # On one core the consumer, which wakes first, runs first.
        one.pin(core, is_idle=one in writers)
    told = []
    for number, writer in enumerate(writers):
        key = f"field/{number}"
        consumer = ranks[job.holders(key)[0]]
        consumer.start(f"key = {key!r}" + CONSUME.format(pid=writer.process.pid))
        writer.start(f"store.put_array({key!r}, numpy.ones(1_100_000))")
        told.append(consumer.answer())
        if CONTROL:
            time.sleep(0.05)
            writer.resume()
    time.sleep(0 if CONTROL else 8)
    faults = []
    for number, (writer, (seen, taken)) in enumerate(zip(writers, told)):
        writer.resume()
        put = writer.answer()
        now = ranks[0](f"item = store.get('field/{number}'); item.version, item.value == b'taken'")
        print(f"wait saw {seen}, put_if gave {taken}, put_array gave {put}, the key is {now}")
        if now != (taken, True):
            faults.append(number)
    return faults and f"{len(faults)} of {len(writers)} arrays came back over the put_if"


run(scenario)
