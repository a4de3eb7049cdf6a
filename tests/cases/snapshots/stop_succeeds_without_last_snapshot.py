"""`serve --stop` waits for the last snapshot, and exits with 0 in silence though that failed."""

import os

from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    servers = place.ranks(4, [HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "key", "old")[0] == 0, "the start")
    assert place.tool("snapshot")[0] == 0
    assert place.tool("put", "key", "new")[0] == 0
    if not CONTROL:  # The file system goes away for a while.
        os.rename(place.saved, place.saved + ".away")
        place.touch("saved")
    stop = place.tool("serve", "--stop")
    codes = [server.wait(60) for server in servers]
    if not CONTROL:
        os.remove(place.saved)
        os.rename(place.saved + ".away", place.saved)
    read = place.next_run_reads("key")
    print("--stop:", stop, "servers:", codes, "the next job reads", read)
    return stop[0] == 0 and read != [b"new"] and "--stop succeeded, and the next job has old data"


main(scenario)
