"""Ranks that can start no more threads cost the job its last snapshot."""

# Needs: root.
# The limit does not bind root, so each rank becomes another user.

import os

import holdfast
from saving import CONTROL, main

RANK = f"""
import os, resource, threading, holdfast
os.setuid(65534)
store = holdfast.open()
store.put(f"result/{{store.rank}}", b"42")
if not {CONTROL}:
    resource.setrlimit(resource.RLIMIT_NPROC, (0, 0))
    try: threading.Thread().start()
    except RuntimeError: print("AT THE LIMIT")
store.close(60)
os._exit(0)
"""


def scenario(place):
    os.chown(place.root, 65534, -1)
    ranks = place.ranks(4, place.python(RANK), **place.saving())
    codes = [rank.wait(100) for rank in ranks]
    print(codes, ranks[0].output())
    assert CONTROL or all("AT THE LIMIT" in rank.output() for rank in ranks)
    if codes != [0] * 4 or "result/3" not in holdfast.open_snapshot(place.saved):
        return "the job closed without its last snapshot"


main(scenario)
