"""A large `put_array` ends `Closed`, though it has replaced the array.

A thread saves fields in the background while the main thread closes the store. With --control the
thread makes plain puts of the same size.
"""

from job import CONTROL, run

PUT, GET = (
    ("put", "numpy.frombuffer(store['a'])") if CONTROL else ("put_array", "store.get_array('a')")
)


def scenario(job):
    ranks = job.ranks(3)
    guest = job.process()
    guest.must(f"""
from concurrent.futures import ThreadPoolExecutor
import itertools
pool, field, numbers = ThreadPoolExecutor(1), numpy.zeros(1_100_000), itertools.count(1)
def save(store):
    for field[0] in numbers:
        try: store.{PUT}("a", field)
        except holdfast.Closed: return field[0]
def turn(delay):
    store = holdfast.attach()
    store.{PUT}("a", numpy.zeros(1))
    refused = pool.submit(save, store)
    time.sleep(delay)
    store.close()
    return refused.result()
""")
    wrong = 0
    for turn in range(150):
        refused = guest(f"turn({0.02 + turn % 50 * 0.001})")
        wrong += int(refused) == int(ranks[0](f"{GET}[0]"))
    return wrong and f"{wrong} of 150 puts that ended Closed had happened"


run(scenario)
