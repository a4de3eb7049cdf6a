"""store[key] raises InvalidArgument, "holds plain bytes", if a plain value replaces a large array
while it reads.

The reader is paused for a moment, to widen the race. With --control the new value is an array.
"""

import time

from job import CONTROL, run


def scenario(job):
    writer, _, _ = job.ranks(3)
    reader = job.guest()
    got = []
    for _ in range(5):
        writer("store.put_array('k', numpy.ones(7_000_000))")
        reader.start("try: store['k']\nexcept KeyError: pass")  # It may read just after the `del`.
        time.sleep(0.005)
        reader.pause()
        writer(f"del store['k']; store.{'put_array' if CONTROL else 'put'}('k', b'taken')")
        reader.resume()
        got.append(reader.answer())
    print(got)
    return "InvalidArgument" in got and "a valid read was refused"


run(scenario)
