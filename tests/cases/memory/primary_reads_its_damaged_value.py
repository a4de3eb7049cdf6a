"""On a key's primary, a get and a large slice give bytes that were damaged in its memory, with OK.

The case changes a byte of the primary's copy through /proc. In the control it changes none.
"""

# Needs: root.

from damage import damage
from job import run

MARK = bytes(range(200, 232))
OFFSET = 50_000
VALUE = bytes(OFFSET) + MARK + bytes(OFFSET)


def scenario(job):
    ranks = job.ranks(3, retry_for=0)
    assert job.guest()("put", "key", VALUE) > 0
    primary = ranks[job.holders("key")[0]]
    assert damage(primary, MARK)
    right = {"get('key')": VALUE, f"get_range('key', 8, {len(VALUE)})": VALUE[8:]}
    wrong = [
        call
        for call, value in right.items()
        if isinstance(got := primary(f"store.{call}.value"), bytes) and got != value
    ]
    return wrong and f"these gave other bytes than were put: {wrong}"


run(scenario)
