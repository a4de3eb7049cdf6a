"""A put fails on a slow link. The next put of the key, of other bytes with the same XXH3-64, goes on
from the first one's fragments, and so stores the first one's bytes with OK.

Promise: docs/guarantees.md: a get returns the latest acknowledged value.

With --control the hashes differ. Needs root and tc.
"""

# Needs: root.

import holdfast
from colliding import of_one_xxh3
from lab import MiB, run

NODES = 16
MBIT = 40  # Only some of the block leaves in 2 s.


def put(store, key, value):
    try:
        store.put(key, value)
    except (holdfast.Unavailable, holdfast.Unknown):
        return False
    return True


def scenario(lab):
    ranks, wrong = (
        lab.launch(NODES, wired=True, each=lambda rank: {"retry_for": 60} if rank else {}),
        0,
    )
    for n in range(2):
        first, second = of_one_xxh3(16 * MiB, n)
        lab.shape(0, MBIT)
        assert ranks[0](put, f"key{n}", first) is False, "the first put was meant to fail"
        lab.shape(0, None)
        assert any(ranks[0](put, f"key{n}", second) is True for _ in range(20))
        wrong += ranks[1]("get", f"key{n}")[0] != second
    return wrong and f"{wrong} of 2 puts were OK, and a get does not give their bytes"


if __name__ == "__main__":
    run(scenario)
