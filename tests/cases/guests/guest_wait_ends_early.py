"""A guest's wait ends early if it moves to another rank with just under 2 s left."""

import time

from job import CONTROL, run


def scenario(job):
    ranks = job.ranks(6)
    guest = job.process(node="n5")  # Rank 5 is then its gateway.
    guest.must("store = holdfast.attach(); tasks = []; store.get('key')")
    guest.must("""
import concurrent.futures
def overrun(timeout):
    began = time.monotonic()
    assert store.wait("key", timeout=timeout) is None
    return time.monotonic() - began - timeout
pool = concurrent.futures.ThreadPoolExecutor(40)""")
    guest.start("min(pool.map(overrun, [2.5 + 0.025 * i for i in range(40)]))")
    time.sleep(0.8)
    if not CONTROL:
        ranks[5].kill()
    least = guest.answer()
    assert isinstance(least, float), least
    return least < -0.002 and f"a wait said 'not newer' {-least * 1000:.0f} ms before its timeout"


run(scenario)
