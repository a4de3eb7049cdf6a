"""A consumer trims what it has read, but the log has been erased and begun again meanwhile. The
trim is OK, and erases records of the new log that nobody has read.

In the control the consumer trims before the log is erased.
"""

from job import CONTROL, run


def scenario(job):
    producer, consumer, _ = job.ranks(3)
    producer.must("log = store.log('cycle/outputs')")
    fill = "[log.append(b'%s %d' % (word, n)) for n in range(count)][-1]"
    assert producer(fill, word=b"old", count=10) == 9
    assert consumer("log = store.log('cycle/outputs')\nlen(list(log.read()))") == 10

    if CONTROL:
        consumer.must("log.trim(10)")
    producer.must("_ = store.erase_prefix('cycle/').wait()")
    assert producer(fill, word=b"new", count=12) == 11

    if not CONTROL:
        print("the trim:", consumer("log.trim(10)") or "OK")
    left = producer("len(list(log.read(log.first())))")
    print("the consumer's next read:", consumer("list(log.read(10))"))
    if left != 12:
        return f"a trim of the erased log took {12 - left} of the next log's 12 records"
    return None


run(scenario)
