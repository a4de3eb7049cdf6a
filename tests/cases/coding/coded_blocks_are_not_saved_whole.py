"""Coded blocks cannot be read after the loss of a domain, or a snapshot of them does not restore.

Twelve ranks in four domains put blocks of awkward sizes. A domain is killed, and the others read them
and save a snapshot. A job with whole copies and a coded job of another size each restore it.
With --control the first job has whole copies too.
"""

import random

from lab import CONTROL, run
from place import until

SIZES = [131_072, 131_073, 200_001, 1 << 20, (1 << 20) + 63, 5_000_003]
KEYS = {f"block/{index}": size for index, size in enumerate(SIZES * 4)}


def block(key):
    return random.Random(key).randbytes(KEYS[key])


def write(store, keys):
    for key in keys:
        store.put(key, block(key))


def wrong_keys(store):
    return [key for key in KEYS if store.get(key).value != block(key)]


def save(store, path):
    return store.snapshot(path).result()


def scenario(job):
    ranks = job.launch(12, copies=4 if CONTROL else "", retry_for=60)
    for number, rank in enumerate(ranks):
        assert rank(write, list(KEYS)[number::12]) is None
    most = (5 if CONTROL else 2) * sum(KEYS.values())
    until(lambda: job.status()["memory"]["used_bytes"] < most, "the blocks to be coded", 120)
    for rank in ranks[1::4]:
        rank.kill()
    if wrong := ranks[0](wrong_keys):
        return f"after the loss of a domain: {wrong}"
    snapshot = job.root + "/saved"
    if (saved := ranks[2](save, snapshot)) != len(KEYS):
        return f"the snapshot gave {saved}"
    for nodes in 3, 8:
        job.kill_all()
        job.dir = f"{job.root}/{nodes}"
        ranks = job.launch(nodes, retry_for=60, restore=snapshot)
        if wrong := ranks[0](wrong_keys):
            return f"restored on {nodes} nodes: {wrong}"


if __name__ == "__main__":
    run(scenario)
