"""Deaths that take the blocks but spare some ranks make `run` take a live store back to its snapshot.

Promise: docs/snapshots.md (a job resumes by itself only if all its ranks have died).
Control: too few die to take the blocks.
"""

import os
import signal
import time

from rolling import start_saved_job
from saving import CONTROL, main, until


def scenario(place):
    _, pids = start_saved_job(place, 12, 20)
    assert place.tool("put", "k", "new")[0] == 0
    place.until_safe(12)
    holder = place.holders("k")[0]
    victims = [pids[rank] for rank in (11, 9, 7, 5, 3, 1) if rank != holder][: 2 if CONTROL else 5]
    for number in signal.SIGSTOP, signal.SIGKILL:
        for victim in victims:
            os.kill(victim, number)
    if not CONTROL:
        until(lambda: "too few fragments" in place.tool("status")[1], "the loss")
    time.sleep(8)
    got = place.tool("get", "k")[1]
    return "new" not in got and f"a key that had all its copies gives {got}"


main(scenario)
