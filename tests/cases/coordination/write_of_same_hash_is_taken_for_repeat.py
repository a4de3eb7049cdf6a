"""After an append or a checkpoint's put has failed, one of other bytes with the same 64-bit hash is
taken for its repeat: it is OK, and stores nothing.

Promise: log.h and checkpoints.h: only a write of the same bytes is a repeat.

Several writers run side by side, as the pause must meet a put after it has stored its part. With
--control the hashes differ. Needs NumPy.
"""

import time

from colliding import of_one_std_hash, of_one_xxh3
from job import run

WRITERS = """
def log_of(name):
    log = store.log(name)
    return records, lambda _, record: log.append(record), lambda at: next(iter(log.read(at)))[1]

def model_of(name):
    saved = store.checkpoints(name)
    def put(step, part):
        saved.put(step, 0, numpy.frombuffer(part, "u1"))
        return step
    return parts, put, lambda step: saved.get(step, 0).tobytes()

def write_until_error(kind, pair, write, read):
    for step in range(10**9):
        try:
            write(step, pair[0])
        except (holdfast.Unavailable, holdfast.Unknown):
            return checks.append((kind.__name__, lambda: read(write(step, pair[1])) == pair[1]))

def patiently(check):
    for _ in range(100):
        try:
            return check()
        except (holdfast.Unavailable, holdfast.Unknown):
            time.sleep(0.1)
    raise TimeoutError

checks = []
writers = [(kind, *kind(f"writer{n}")) for n, kind in enumerate([log_of] * 8 + [model_of] * 24)]
threads = [threading.Thread(target=write_until_error, args=writer) for writer in writers]
for thread in threads:
    thread.start()
"""


def scenario(job):
    ranks, guest = job.ranks(3), job.guest(retry_for=0)
    assert guest(WRITERS, records=of_one_xxh3(1000), parts=of_one_std_hash()) is None
    time.sleep(0.3)
    for rank in ranks:
        rank.pause()
    guest.must("for thread in threads: thread.join()")
    for rank in ranks:
        rank.resume()
    job.until_safe(3)
    wrong = guest("[kind for kind, check in checks if not patiently(check)]")
    assert isinstance(wrong, list), wrong
    return wrong and f"{len(wrong)} writes were OK, and stored nothing: {sorted(set(wrong))}"


run(scenario)
