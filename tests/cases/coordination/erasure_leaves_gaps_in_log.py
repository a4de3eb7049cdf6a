"""A log's prefix is erased while ranks append. The log stays, with gaps: a read from `first()` ends
Trimmed, and names a beginning that lies before the gap.

In the control the log is trimmed to its end instead.
"""

import time

from job import CONTROL, run, together

APPEND = """
while stop not in store:
    for _ in range(20): log.append(b"x")
"""


def scenario(job):
    boss, *writers = ranks = job.ranks(5)
    for cycle in range(20):
        together(ranks, f"log = store.log('{cycle}/log'); stop = 'stop/{cycle}'")
        for writer in writers:
            writer.start(APPEND)
        time.sleep(0.5)
        boss("log.trim(log.end())" if CONTROL else f"store.erase_prefix('{cycle}/').wait()")
        boss.must("store[stop] = b''")
        assert [writer.answer() for writer in writers] == [None] * len(writers)
        first, end = boss("log.first(), log.end()")
        if (read := boss("len(list(log.read(log.first())))")) != end - first:
            return f"an idle log runs from {first} to {end}, but reading that gives {read}"
    return None


run(scenario)
