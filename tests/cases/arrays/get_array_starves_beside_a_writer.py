"""get_array neither returns nor fails while a large array keeps being replaced."""

import time

from job import CONTROL, run


def scenario(job):
    writer, reader = job.ranks(4, retry_for=5, memory="1G")[:2]
    writer.must("field = numpy.ones((4096, 8192), 'u1'); _ = store.put_array('field', field)")
    reader.must(
        "out = numpy.zeros((4096, 8192), 'u1', order='F')"
    )  # As a Fortran program reads it.
    read = "began = time.time(); assert store.get_array('field', out=out) is out; round(time.time() - began, 2)"
    print("a read takes", reader(read), "s")
    writer.start(
        f"end = time.time() + 25\nwhile time.time() < end: store.put_array({'other' if CONTROL else 'field'!r}, field)"
    )
    time.sleep(1)
    took = reader(read)
    print("beside the writer, which stops after 24 s, it takes", took, "s")
    assert writer.answer() is None
    return took > 15 and "get_array neither returns nor fails while the array keeps being replaced"


run(scenario)
