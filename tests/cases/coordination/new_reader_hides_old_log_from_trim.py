"""A Python log that has begun a read from 0 forgets that it gave out positions of an erased log, and
trims unread records of the next one.

In the control it begins no read.
"""

from job import CONTROL, run


def scenario(job):
    (rank,) = job.ranks(1)
    rank.must("log = store.log('events')\nfor _ in range(10): mark = log.append(b'old')")
    rank.must("_ = store.erase_prefix('events').wait()")
    if not CONTROL:
        assert rank("len(list(log.read()))") == 0
    rank.must("for _ in range(12): store.log('events').append(b'new')")
    trimmed, first = rank("log.trim(mark)"), rank("store.log('events').first()")
    return (trimmed, first) != ("Lost", 0) and f"the trim gave {trimmed}, and took {first} records"


run(scenario)
