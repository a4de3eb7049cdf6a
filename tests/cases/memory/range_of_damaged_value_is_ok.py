"""`get_range` gives bytes that were damaged in a holder's memory, where a whole get refuses them.

The case changes a byte of each copy through /proc. In the control it writes the same byte again.
"""

# Needs: root.
# Expected to fail: bug 2125.

import re

from job import CONTROL, run

MARK = bytes(range(200, 232))
OFFSET = 50_000


def damage(pid):
    found = 0
    with open(f"/proc/{pid}/maps") as maps, open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for edges in re.findall(r"^(\w+)-(\w+) rw-p", maps.read(), re.MULTILINE):
            start, end = (int(edge, 16) for edge in edges)
            memory.seek(start)
            for match in re.finditer(re.escape(MARK), memory.read(end - start)):
                memory.seek(start + match.start())
                found += memory.write(MARK[:1] if CONTROL else b"!")
    return found


def scenario(job):
    ranks = job.ranks(3)
    guest = job.guest(retry_for=0)
    assert guest("put", "key", bytes(OFFSET) + MARK + bytes(OFFSET)) > 0
    assert all([damage(rank.process.pid) for rank in ranks])
    got = guest(f"store.get_range('key', {OFFSET}, {len(MARK)}).value")
    return isinstance(got, bytes) and got != MARK and f"get_range gave {got}"


run(scenario)
