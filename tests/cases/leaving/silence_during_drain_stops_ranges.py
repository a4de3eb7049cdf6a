"""If a chassis falls silent while another is drained, ranges stop though four nodes in two domains answer."""

# Six nodes in three chassis. In the control it falls silent 2 s earlier, so the drain is refused.

import signal
import time

from saving import CONTROL, HOLDFAST, main

DOMAINS, SILENT = [0, 1, 0, 1, 2, 2], [1, 3]
SIZE = 3 * len(DOMAINS)


def scenario(place):
    ranks = [
        place.rank(
            rank,
            SIZE,
            [HOLDFAST, "serve"],
            node=f"n{rank // 3}",
            domain=f"d{DOMAINS[rank // 3]}",
            copies=4,
        )
        for rank in range(SIZE)
    ]
    assert place.tool("put", "key", "value")[0] == 0
    place.until_safe(SIZE)
    time.sleep(1)
    for rank in range(SIZE):
        if rank // 3 in SILENT:
            ranks[rank].send_signal(signal.SIGSTOP)
    time.sleep(2 if CONTROL else 0)
    code, text = place.tool("drain", "n0", "n2", "--timeout", "6")
    status = place.tool("status")[1]
    print(code, text, status, sep="\n")
    return "UNAVAILABLE" in status and "the job would have outlived that chassis without the drain"


main(scenario)
