"""One chassis falls silent, and another is drained."""

import signal
import time

from saving import CONTROL, HOLDFAST

SILENT = [1, 3]


def drain_beside_silence(place, domains, *options):
    """`domains` gives each node's. Returns the fault. In the control the silence is 2 s earlier."""
    size = 3 * len(domains)
    ranks = [
        place.rank(
            rank,
            size,
            [HOLDFAST, "serve"],
            node=f"n{rank // 3}",
            domain=f"d{domains[rank // 3]}",
            copies=4,
        )
        for rank in range(size)
    ]
    assert place.tool("put", "key", "value")[0] == 0
    place.until_safe(size)
    time.sleep(1)
    for rank in range(size):
        if rank // 3 in SILENT:
            ranks[rank].send_signal(signal.SIGSTOP)
    time.sleep(2 if CONTROL else 0)
    code, text = place.tool("drain", "n0", "n2", "--timeout", "6", *options)
    status = place.tool("status")[1]
    print(code, text, status, sep="\n")
    return "UNAVAILABLE" in status and "the job would have outlived that chassis without the drain"
