"""`get_range` gives bytes that were damaged in a holder's memory, where a whole get refuses them.

The case changes a byte of each copy through /proc. In the control it changes none.
"""

# Needs: root.

from damage import damage
from job import run

MARK = bytes(range(200, 232))
OFFSET = 50_000


def scenario(job):
    ranks = job.ranks(3)
    guest = job.guest(retry_for=0)
    assert guest("put", "key", bytes(OFFSET) + MARK + bytes(OFFSET)) > 0
    assert all([damage(rank, MARK) for rank in ranks])
    got = guest(f"store.get_range('key', {OFFSET}, {len(MARK)}).value")
    return isinstance(got, bytes) and got != MARK and f"get_range gave {got}"


run(scenario)
