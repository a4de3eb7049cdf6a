"""A large put_array that ends Full can keep all its chunks for good, and neither del nor the job
frees them.
"""

import time

from job import CONTROL, run

ROUND = """
array, refused = numpy.ones(1_500_000), 0
for number in range({count}):
    try: store.put_array(f'field/{round}/{{number}}', array)
    except holdfast.Full: refused += 1
for number in range({count}): store.erase_array(f'field/{round}/{{number}}')
refused
"""


def scenario(job):
    rank = job.ranks(6, memory="128M")[0]

    def stored():
        return rank("store.status()['data']['bytes']")

    for round in range(10 if CONTROL else 40):
        refused = rank(ROUND.format(round=round, count=6 if CONTROL else 20))
        if stored() > 1_000_000:
            break
    print(
        f"round {round}: {refused} puts ended Full; after erasing every array {stored()} bytes stay"
    )
    if stored() < 1_000_000:
        return None
    time.sleep(85)
    print(f"85 s later: {stored()} bytes; scan shows", rank("list(store.scan())"))
    return (
        stored() > 1_000_000
        and f"an empty store holds {stored()} bytes of chunks that nothing frees"
    )


run(scenario)
