"""A chain stops, as a named snapshot is taken to be newer than the last snapshot that its job saved afterwards.

A `holdfast snapshot` is interrupted. The job is saved as SERIES/step-100, and later closes well. Every later
`open` and reader of the series is refused, until somebody moves that snapshot.

Promise: docs/snapshots.md: "each run carries on from the last", and the last snapshot "has every
acknowledged write", so none of that job can be newer.
Control: the first command finishes.
"""

import time

import slow_disk
from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    slow = slow_disk.on_sync(place, "usleep(500000)")
    server = place.rank(0, 1, [*slow, HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "step", "100")[0] == 0, "a put")
    save = place.start([HOLDFAST, "snapshot"])
    until(place.partial, "the save")
    if not CONTROL:
        save.terminate()
    save.wait(60)
    assert place.tool("snapshot", place.saved + "/step-100")[0] == 0
    time.sleep(31)  # The partial directory then counts as abandoned.
    assert place.tool("serve", "--stop")[0] == 0 and server.wait(60) == 0
    opening = place.python("import holdfast; holdfast.open().close()")
    next_run = place.rank(0, 1, opening, **place.saving())
    return next_run.wait(60) != 0 and next_run.output().splitlines()[-1]


main(scenario)
