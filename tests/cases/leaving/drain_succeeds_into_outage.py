"""If a node falls silent as a drain begins, the drain succeeds though no key can then be read."""

# Five nodes of three ranks keep three copies. In the control the node falls silent 2 s earlier, so
# the drain is refused.

import signal
import time

from saving import CONTROL, HOLDFAST, main

DOMAINS, SILENT = [0, 2, 2, 3, 0], [3]
SIZE = 3 * len(DOMAINS)


def scenario(place):
    ranks = [
        place.rank(
            rank,
            SIZE,
            [HOLDFAST, "serve"],
            node=f"n{rank // 3}",
            domain=f"d{DOMAINS[rank // 3]}",
            copies=3,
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
    code, text = place.tool("drain", "n0", "n2", "--force", "--timeout", "4")
    events = place.tool("events")[1]
    print(code, text, events, sep="\n")
    # A drain that ends before the silence is noticed cannot know of it.
    could_know = "now gone" in events.partition("now suspended")[2]
    if code == 0 and could_know and place.tool("get", "key")[0] != 0:
        return "the drain said that the nodes can be switched off, and the key cannot be read"
    return None


main(scenario)
