"""A large put_array neither ends nor fails for as long as another process keeps erasing its prefix.

There is no fault. With --control another prefix is erased.
"""

import time

from procs import CONTROL, run

PREFIX = "other/" if CONTROL else "scratch/"
SWEEP = f"while store.get('stop') is None: store.erase_prefix({PREFIX!r}).wait()"


def scenario(job):
    eraser, writer, third = job.ranks(3)
    writer.must("field = numpy.ones(100 << 17)")  # 100 MiB.
    eraser.start(SWEEP)
    writer.start("store.put_array('scratch/field', field)")
    deadline = time.monotonic() + 30
    while not writer.done() and time.monotonic() < deadline:
        time.sleep(0.05)
    has_ended = writer.done()
    third("store.put('stop', b'')")
    eraser.answer()
    assert isinstance(writer.answer(), int)
    assert eraser("store.erase_prefix('scratch/').wait()") in (0, 1)
    return not has_ended and "the put had not ended after 30 s"


run(scenario)
