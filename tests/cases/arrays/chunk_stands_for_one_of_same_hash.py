"""A large `put_array` runs out of time. The next one of that key keeps the chunks whose XXH3-64 is
unchanged, though their elements differ, and so stores the first array's elements with OK.

Promise: ensemble.h: "Readers see all of it or none."

The ranks are paused once some chunks are stored. With --control the hashes differ. Needs NumPy.
"""

import time

from colliding import of_one_xxh3
from job import run

PUT = "_ = store.put_array('field', fields[which])"
MAKE = "fields = [numpy.frombuffer(chunk * 60, 'u1') for chunk in chunks]"
IS_SECOND = "bool((store.get_array('field') == fields[1]).all())"


def scenario(job):
    ranks, writer = job.ranks(3, memory="1GiB"), job.guest(retry_for=0)
    for process in writer, ranks[1]:
        assert process(MAKE, chunks=of_one_xxh3(4 << 20)) is None
    for _ in range(5):
        before = ranks[0].mib()
        writer.start(PUT, which=0)
        while ranks[0].mib() < before + 60 and not writer.done():
            time.sleep(0.001)
        for rank in ranks:
            rank.pause()
        error = writer.answer()
        for rank in ranks:
            rank.resume()
        job.until_safe(3)
        if error:
            break
    assert error, "the first put was meant to fail"
    assert any(writer(PUT, which=1) is None for _ in range(20))
    assert (is_second := ranks[1](IS_SECOND)) in (True, False), is_second
    return not is_second and "the second put was OK, and the array has chunks of the first"


run(scenario)
