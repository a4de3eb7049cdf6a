"""While several guests of one slow host read blocks, their gateway's other guests can move no block.

Two dozen workers with `retry_for` share a link of 100 Mbit/s, and each gets a block of 8 MiB. Each of
the three ranks has a guest on its own host, which puts and gets as much. The budget is 512 MiB.

Promise: the manual (a slow link delays only its own calls).
With --control the workers' link is fast.
"""

# Needs: root.

from lab import run
from slow_readers import put, read, read_beside_others, work  # noqa: F401 - ranks run them by name.

if __name__ == "__main__":
    run(lambda lab: read_beside_others(lab, slow_hosts=1))
