"""A guest that only watches the job stays with a gateway that is cut off together with the only rank
that it watches. Its down_ranks lists nobody for good.

With --control the gateway's node is cut off alone.
"""

# Needs: root.

import time

from cut_pair import cut_off, start
from lab import run

SECONDS = 32


def scenario(lab):
    guest, island = start(lab)
    cut_off(lab, island)
    end = time.monotonic() + SECONDS
    while not set(island) <= set(down := guest("down_ranks")):
        if time.monotonic() > end:
            return f"{SECONDS} s after ranks {island} were cut off, it had {down}"
        time.sleep(0.2)
    return None


if __name__ == "__main__":
    run(scenario)
