"""A plain erase of an array above 8 MiB leaves its chunks until the key is written as an array."""

import time

from job import CONTROL, run


def scenario(job):
    rank = job.ranks(3)[0]
    rank.must("store.put_array('field', numpy.ones(1_100_000)); None")
    assert rank(f"store.{'erase_array' if CONTROL else 'erase'}('field')") is True
    for _ in range(12):
        time.sleep(1)
        if (stored := rank("store.status()['data']['bytes']")) < 1_000_000:
            return None
    return f"an empty store holds {stored} bytes"


run(scenario)
