"""When twelve ranks each read their own 5 MiB of one value, some are sent all 64 MiB.

With --control they read one after the other.
"""

# Expected to fail: bug 2305.
# Needs: root.

import os

from lab import CONTROL, MiB, run, say

NODES, READERS, SLICE = 16, 12, 5 * MiB


def save(store):
    return store.put("input", os.urandom(64 * MiB))


def read(store, number):
    return store.get_range("input", number * SLICE, SLICE).size


def received(lab, node):
    lines = lab.sh(node, "cat", "/proc/self/net/dev").splitlines()
    return next(int(line.split(":")[1].split()[0]) for line in lines if "eth0" in line)


def scenario(lab):
    ranks = lab.launch(NODES, wired=True, memory="1GiB", retry_for=60)
    assert isinstance(ranks[0](save), int)
    holders = lab.holders("input")
    readers = [node for node in range(NODES) if node not in holders][:READERS]
    for node in readers:
        lab.shape(node, 200)
    before = [received(lab, node) for node in readers]
    for number, node in enumerate(readers):
        ranks[node].start(read, number)
        if CONTROL:
            assert ranks[node].done(60)
    assert [ranks[node].answer() for node in readers] == [SLICE] * READERS
    moved = [(received(lab, node) - old) // MiB for node, old in zip(readers, before)]
    say(result := f"readers of {SLICE // MiB} MiB each received {moved} MiB")
    return max(moved) > 32 and result


if __name__ == "__main__":
    run(scenario)
