"""A guest stays for good with a gateway that is cut off together with the only rank that it watches.

The gateway misses no heartbeat, and is not the primary of the guest's key. The guest, on a host of
its own, reaches every rank, and the job serves on without the two.
With --control the gateway's node is cut off alone.
"""

# Needs: root.

import time

from cut_pair import cut_off, start
from lab import put, run, say


def scenario(lab):
    guest, island = start(lab)
    key = lab.key_where("key", lambda holders: not set(holders) & set(island))
    cut_off(lab, island)
    ends, end = [], time.monotonic() + 32
    while time.monotonic() < end and "ok" not in ends:
        ends.append(guest(put, key, 8)[0])
    say(ends)
    return "ok" not in ends and f"all {len(ends)} puts of the guest failed"


if __name__ == "__main__":
    run(scenario)
