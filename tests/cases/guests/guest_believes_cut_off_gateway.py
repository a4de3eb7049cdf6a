"""A guest that only watches the job stays with a gateway that is cut off. Its down_ranks lists
nobody for good, and its status calls a job that serves unavailable.

With --control the guest first gets a key, which makes it move.
"""

# Needs: root.

import time

from cut_gateway import strand_a_guest
from lab import CONTROL, run

SECONDS = 15


def scenario(lab):
    guest, gateway = strand_a_guest(lab)
    if CONTROL:
        guest("get", "key")
    end = time.monotonic() + SECONDS
    while gateway not in (down := guest("down_ranks")):
        verdict = guest('store.status()["verdict"]')
        if time.monotonic() > end:
            return f"{SECONDS} s after rank {gateway} went down, it had {down} and {verdict!r}"
    return None


if __name__ == "__main__":
    run(scenario)
