"""The saving rank is paused, and another takes its role. On waking it removes that one's save.

The successor's syncs are held, so that its save is under way. In the control the first stays paused.
"""

import os
import signal
import time

from block_store import put
from loading import until_touched
from saving import CONTROL, HOLDFAST, main, until
from slow_disk import on_sync


def scenario(place):
    hold = f'if (access("{place.root}/slow", F_OK) == 0) {{ {until_touched(place, "go")}; }}'
    serve = [*on_sync(place, hold), HOLDFAST, "serve"]
    ranks = place.ranks(6, serve, **place.saving(snapshot_every=2))
    put(place, {"state": b"a day of work"})
    until(lambda: "saved" in ranks[0].output(), "the first save")
    ranks[0].send_signal(signal.SIGSTOP)
    place.touch("slow")
    until(place.partial, "the successor's save")
    time.sleep(2)  # The first's next save falls due.
    staging = os.path.dirname(place.partial()[0])
    if not CONTROL:
        ranks[0].send_signal(signal.SIGCONT)
    time.sleep(2)
    is_discarded = not os.path.exists(staging)
    place.touch("go")
    return is_discarded and "the woken rank has discarded the save"


main(scenario)
