"""After `put_fields` has returned, the process keeps the part's size in memory for good, also after close.

A model under `ulimit -d` saves a part of 512 MiB, and then cannot allocate an array of that size, for
which there was room before. Its resident size, which Slurm polls, stays up by as much. `put_file`,
`get_file` and `start_put` use the same buffer.

Promise: docs/settings.md, and holdfast.h, "Memory beyond the budget", which lists no such item, and
keeps freed memory "for a second".
With --control the part is saved by `put`, which makes no such copy.
Needs: NumPy, 3 GiB.
"""

import time

from job import CONTROL, run

MIB = 512
ALLOCATE = f"""
try:
    fits = numpy.ones({MIB} << 20, "u1").size > 0
except MemoryError:
    fits = False
fits
"""


def scenario(job):
    job.ranks(1, memory="2GiB")
    model = job.guest()
    model.must(f"state = numpy.ones({MIB} << 20, 'u1'); saved = store.checkpoints('model')")
    limit = (model.mib("VmData") + MIB + 400) << 20
    model.must(f"import resource; resource.setrlimit(resource.RLIMIT_DATA, ({limit}, {limit}))")
    assert model(ALLOCATE) is True
    before = model.mib()
    model.must("saved.put(1, 0, state)" if CONTROL else "saved.put_fields(1, 0, {'state': state})")
    time.sleep(10)
    kept, fits = model.mib() - before, model(ALLOCATE)
    print(f"10 s after the put, {kept} MiB more are resident; the array fits: {fits}")
    return (kept > 300 or fits is False) and "the library keeps its copy of the part"


run(scenario)
