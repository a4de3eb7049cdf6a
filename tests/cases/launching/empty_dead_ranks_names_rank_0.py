"""`recover --dead-ranks ""`, as from an empty shell variable, declares a paused rank 0 dead."""

import signal
import time

from saving import CONTROL, HOLDFAST, main


def scenario(place):
    ranks = place.ranks(7, [HOLDFAST, "serve"])
    assert place.tool("put", "key", "value")[0] == 0
    ranks[0].send_signal(signal.SIGSTOP)
    time.sleep(1)
    code, text = place.tool("recover", *([] if CONTROL else ["--dead-ranks", ""]), "--reset-lost")
    print(code, text)
    if "declared dead" in text:
        return "a rank that nobody named was declared dead"


main(scenario)
