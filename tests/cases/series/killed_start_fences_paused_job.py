"""A job that is killed in `open` takes a paused job's series for good, so that one can never save.

The second job is killed while it loads the snapshot. In the control there is none.
"""

import os
import signal

import compiled
from loading import DISK, until_touched
from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    first = place.ranks(3, [HOLDFAST, "serve"], **place.saving())
    assert place.tool("put", "day", "1", timeout=60)[0] == 0
    assert place.tool("snapshot")[0] == 0
    for rank in first:
        rank.send_signal(signal.SIGSTOP)
    if not CONTROL:
        hang = f'fopen("{place.root}/loading", "w"); {until_touched(place, "never")}'
        disk = compiled.library(place.root + "/disk.so", DISK, "-DON_READ=" + hang)
        preload = f"LD_PRELOAD={os.environ.get('LD_PRELOAD', '')} {disk}"
        settings = place.saving(dir=place.root + "/second", snapshot_every=1800)
        second = place.ranks(3, ["env", preload, HOLDFAST, "serve"], **settings)
        until(lambda: place.has("loading"), "the second job's restore")
        for rank in second:
            rank.kill()
            rank.wait()
    for rank in first:
        rank.send_signal(signal.SIGCONT)
    code, said = place.tool("snapshot")
    return code != 0 and f"both jobs have failed: {said}"


main(scenario)
