"""Writers save each step twice while the ranks are paused, and a whole step is a mix of both saves.

Each of 8 models has three writers, at different speeds, which repeat a put after any error. A reader
checks the latest steps all the time. With --control no rank is paused. Needs NumPy.
"""

import time

from job import CONTROL, run, together

COMMON = """
import itertools, random
stop, errors = False, []

def patiently(call, *arguments):
    while not stop:
        try:
            return call(*arguments)
        except (holdfast.Unavailable, holdfast.Unknown) as error:
            errors.append(error)

def start(work):
    global threads
    threads = [threading.Thread(target=work, args=(f"model{n}",)) for n in range(8)]
    for thread in threads:
        thread.start()
"""
WRITE = """
def write(name):
    saved = patiently(store.checkpoints, name, 3)
    patiently(saved.resume, 1)
    for step in itertools.takewhile(lambda _: not stop, itertools.count(1)):
        for state in 1, 2:
            time.sleep(random.uniform(0, 0.002 * part))
            patiently(saved.put, step, part, [state])
start(write)
"""
# A step's state only rises. So a part that is read later and has a lower one shows a mix.
READ = """
mixed, seen = [], set()
def read(name):
    saved = patiently(store.checkpoints, name, 3, 0)
    while not stop:
        for step in patiently(saved.steps) or []:
            parts = [patiently(saved.get, step, part) for part in (0, 1, 2, 0, 1)]
            states = [int(part[0]) for part in parts if part is not None]
            seen.add((name, step))
            if states != sorted(states):
                mixed.append((name, step, states))
        time.sleep(0.002)
start(read)
"""
STOP = "stop = True\nfor thread in threads: thread.join()\nlen(errors)"


def scenario(job):
    ranks = job.ranks(3)
    *writers, reader = guests = [job.guest(retry_for=0) for _ in range(4)]
    together(guests, COMMON)
    for part, writer in enumerate(writers):
        assert writer(WRITE, part=part) is None
    reader.must(READ)
    for _ in range(4):
        time.sleep(1.5)
        for rank in [] if CONTROL else ranks:
            rank.pause()
        time.sleep(0 if CONTROL else 2.5)
        for rank in ranks:
            rank.resume()
        job.until_safe(3)
    time.sleep(1)
    errors = together(guests, STOP)
    mixed, steps = reader("mixed, len(seen)")
    print(f"{steps} steps were read, and the calls that were repeated number {errors}")
    assert mixed or steps > 100
    return mixed and f"{len(mixed)} reads found a mixed step, such as {mixed[0]}"


run(scenario)
