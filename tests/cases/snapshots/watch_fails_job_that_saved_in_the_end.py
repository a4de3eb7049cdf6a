"""`status --watch` exits with 3, and no message, for a job that has ended with its last snapshot.

A periodic save had failed shortly before, as the directory was away for a moment.

Promise: docs/command.md: it exits with 3 "while snapshots are failing or overdue, and if a watched job
ends without its last one".
Control: no save fails.
"""

import os

from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    servers = place.ranks(3, [HOLDFAST, "serve"], **place.saving(snapshot_every=2))
    until(lambda: place.tool("put", "result", "acknowledged")[0] == 0, "a put")
    if not CONTROL:
        os.rename(place.saved, place.root + "/away")
        place.touch("saved")
        until(lambda: place.status()["snapshots"]["failing"], "a failed save")
    watch = place.start([HOLDFAST, "status", "--watch", "--interval", "3"])
    until(lambda: "SAFE" in watch.output(), "a report")
    if not CONTROL:
        os.remove(place.saved)
        os.rename(place.root + "/away", place.saved)
    assert place.tool("serve", "--stop")[0] == 0
    assert not any([server.wait(60) for server in servers])
    assert place.tool("get", "--snapshot", place.saved, "result") == (0, "acknowledged")
    return watch.wait(60) and f"the job is saved, and the watch exits with {watch.returncode}"


main(scenario)
