"""A writer notes a position, and goes on appending while its log is erased. Its trim to that position
then erases records of the next log, which nobody has read.

In the control it appends nothing between the erasure and the trim.
"""

from job import CONTROL, run, together


def scenario(job):
    writer, other, _ = ranks = job.ranks(3)
    together(ranks, "log = store.log('run/events')")
    writer.must("for _ in range(10): mark = log.append(b'old')")
    other.must("_ = store.erase_prefix('run/').wait()")
    (other if CONTROL else writer).must("for _ in range(12): log.append(b'new')")
    trimmed = writer("log.trim(mark)")
    first = other("log.first()")
    return first > 0 and f"the trim gave {trimmed}, and erased {first} records of the new log"


run(scenario)
