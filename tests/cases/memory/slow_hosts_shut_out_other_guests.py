"""While the guests of four slow hosts read blocks, their gateway's other guests can move no block.

It is slow_host_shuts_out_other_guests, with its workers and its 100 Mbit/s split among four hosts.
With --control their links are fast.
"""

# Needs: root.

from lab import run
from slow_readers import put, read, read_beside_others, work  # noqa: F401 - ranks run them by name.

if __name__ == "__main__":
    run(lambda lab: read_beside_others(lab, slow_hosts=4))
