"""While the job's directory hangs, `serve` ignores SIGTERM, so the kill that follows finds the job unsaved.

The snapshots are on a healthy disk.

Promise: docs/command.md (SIGTERM to all ranks closes the job), and the last snapshot of docs/snapshots.md.
Control: the directory works.
"""

import time

from outage import Outage
from saving import CONTROL, HOLDFAST, main, until

KILL_WAIT = 30


def scenario(place):
    outage = Outage(place)
    servers = place.ranks(6, [*outage.prefix, HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "key", "value")[0] == 0, "the job")
    place.until_safe(6)
    time.sleep(1)
    if not CONTROL:
        outage.begin("hangs")
    time.sleep(2)
    for server in servers:
        server.terminate()
    end = time.monotonic() + KILL_WAIT
    while place.tool("get", "key", "--snapshot", place.saved) != (0, "value"):
        if time.monotonic() > end:
            return f"{KILL_WAIT} s after SIGTERM to all ranks, no snapshot has the key"
        time.sleep(0.2)
    return None


main(scenario)
