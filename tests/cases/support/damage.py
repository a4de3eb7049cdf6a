"""Changes bytes in the memory of the case's own ranks, through /proc."""

import contextlib
import re

from place import CONTROL


def damage(rank, mark, only_counts=CONTROL):
    """Changes the first byte of each `mark`, except in the control. Returns how many there were."""
    found, pid = 0, rank.process.pid
    with open(f"/proc/{pid}/maps") as maps, open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for edges in re.findall(r"^(\w+)-(\w+) rw-p", maps.read(), re.MULTILINE):
            start, end = (int(edge, 16) for edge in edges)
            with contextlib.suppress(OSError):  # The rank runs, and may have unmapped it.
                memory.seek(start)
                for match in re.finditer(re.escape(mark), memory.read(end - start)):
                    memory.seek(start + match.start())
                    found += 1 if only_counts else memory.write(b"!")
    return found
