"""A rank that is restarted without HOLDFAST_LIMITS is admitted, and lifts the limit on its range.

A start with different limits is refused, but a restart is not. The prefix then takes five times its
limit, and can go on until the store is full. `status` leaves that range out, and still shows the
prefix just under its limit.

With --control the restart has the setting too. A restart that is refused shows no fault. Needs NumPy.
"""

import time

from job import CONTROL, run

LIMITS = {"limits": "diag/=5%"}
FILL = """
pairs = [(f'diag/{key}', bytes(20000)) for key in range(4000)]
sum(isinstance(got, int) for at in range(0, 4000, 50) for got in store.put_many(pairs[at : at + 50]))
"""
FITS = 5 * (64 << 20) * 4 // 5 // 20 // (4 * 20000)  # Values, with their four copies.


def scenario(job):
    ranks = job.ranks(5, memory="64MiB", **LIMITS)
    ranks[4].kill()
    restart = job.process(rank=4, size=5, node="n4", memory="64MiB", **(LIMITS if CONTROL else {}))
    if restart("store = holdfast.open()") is not None:
        return None
    job.until_safe(5)
    time.sleep(5)  # It becomes its range's primary again.
    stored = ranks[0](FILL)
    print(job.status()["limits"])
    return stored > 2 * FITS and f"{stored} values were stored under a limit that holds {FITS}"


run(scenario)
