"""SIGTERM to all ranks during a short cut of rank 0 gives no last snapshot and no error."""

import sys
import time

import holdfast
from saving import CONTROL, HOLDFAST, main

sys.path.insert(0, "tests/promises")
from cables import Cables, address_of  # noqa: E402


def scenario(place):
    cables, size = Cables(), 6  # This process moves to a network namespace of its own.
    servers = [
        place.rank(rank, size, [HOLDFAST, "serve"], address=address_of(rank), **place.saving())
        for rank in range(size)
    ]
    guest = holdfast.attach(place.dir, timeout=60)
    guest.put("state", b"a day of work")
    guest.close()
    time.sleep(1)
    cut = 4 if CONTROL else 0
    cables.cut([cut], [rank for rank in range(size) if rank != cut])
    for server in servers:
        server.terminate()
    time.sleep(5)
    cables.mend()
    codes = [server.wait(100) for server in servers]
    print(place.tool("events")[1], "\nexit codes", codes, "| snapshots:", place.listing())
    if codes == [0] * size and not place.listing():
        return "every server exited with 0, and nothing was saved"


main(scenario)
