"""erase_array and del report success during a short outage, and leave the array's chunks for
good.
"""

import time

from job import CONTROL, run

ERASE = """
for number in range(20):
    while True:
        try: store.erase_array(f'field/{round}/{{number}}'); break
        except (holdfast.Unknown, holdfast.Unavailable): pass
"""


def scenario(job):
    worker, *others = job.ranks(3, retry_for=0, memory="1G")

    def stored():
        return worker("store.status()['data']['bytes']")

    for round in range(2 if CONTROL else 8):
        worker.must(
            f"for number in range(20): store.put_array(f'field/{round}/{{number}}', numpy.ones(1_100_000))"
        )
        if not CONTROL:
            worker.start(ERASE.format(round=round))
            time.sleep(0.005)
        for rank in others:
            rank.pause()
        time.sleep(5)
        for rank in others:
            rank.resume()
        if CONTROL:
            time.sleep(2)
            worker.start(ERASE.format(round=round))
        assert worker.answer() is None
        time.sleep(3)
        if stored() > 1_000_000:
            break
    print(f"round {round}: every erase_array has succeeded, and {stored()} bytes stay")
    if stored() < 1_000_000:
        return None
    time.sleep(85)
    print(f"85 s later: {stored()} bytes; scan shows", worker("list(store.scan())"))
    return (
        stored() > 1_000_000
        and f"an empty store holds {stored()} bytes of chunks that nothing frees"
    )


run(scenario)
