"""Where holders have little room, one writer on a slow link keeps all blocks of its size out of a range.

Eight nodes have room for about a dozen blocks of 24 MiB. One can send only 10 Mbit/s, and overwrites a block
with retry_for. Until it is done, a healthy rank cannot overwrite another block of that range.

Promise: a slow link delays only its own calls.
The control has more memory.
"""

# Needs: root.

import time

from lab import CONTROL, run
from slow_writer import healthy_puts, put  # noqa: F401


def scenario(job):
    for got in healthy_puts(job, "1GiB" if CONTROL else "128MiB"):
        if got == "ok":
            last_ok = time.monotonic()
        elif time.monotonic() > last_ok + 12:
            return f"for 12 s, each of a healthy rank's puts on a healthy range ended {got}"


if __name__ == "__main__":
    run(scenario)
