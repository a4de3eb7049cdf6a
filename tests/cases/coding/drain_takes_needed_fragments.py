"""Blocks are lost to a drain, or to as many crashes as `status` then says that the job survives.

Sixteen ranks hold 10+6 blocks. Seven are drained while another overwrites the blocks. The control
drains nobody.
"""

import random

from lab import CONTROL, run
from place import Place, until

KEYS = [f"block/{index}" for index in range(32)]


def block(key):
    return random.Random(key).randbytes(300_001)


def write(store, keys):
    for key in keys:
        store.put(key, block(key))


def wrong_keys(store):
    return [key for key in KEYS if store.get(key).value != block(key)]


def scenario(job):
    ranks = job.launch(16, retry_for=60)
    assert ranks[0](write, KEYS) is None
    until(lambda: job.status()["blocks"]["coded"] == len(KEYS), "the blocks to be coded", 120)
    ranks[0].start(write, KEYS[::2] * 4)
    if not CONTROL:
        code, text = Place.tool(job, "drain", "n[9-15]")
        assert code == 0, text
        while len(ranks) > 9:
            ranks.pop().kill()
    assert ranks[0].answer() is None
    survives = job.until_safe(len(ranks))["survives"]["nodes"]
    if survives < 2:
        return f"a safe job survives only {survives} crashes"
    for rank in ranks[1 : 1 + survives]:
        rank.kill()
    # The council may have died with them.
    dead = f"n[1-{survives}]"
    until(
        lambda: Place.tool(job, "recover", "--dead", dead, "--accept-old-values")[0] == 0,
        "recovery",
    )
    return ranks[0](wrong_keys)


if __name__ == "__main__":
    run(scenario)
