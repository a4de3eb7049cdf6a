"""From a login node, `holdfast serve --stop` exits with 0, in silence, though the last snapshot failed.

The snapshots' file system goes away, so the last save fails for 20 s and every server exits with 1.
`--stop` waits all that time, and then succeeds if its host is not that of the job's record.

Promise: docs/command.md, "`serve --stop` ... closes the job, and fails if its last snapshot does".
Control: the same fault, but `--stop` runs under the job's own host name, and fails.
Needs: root, for a host name of its own.
"""

# Needs: root.

import os

from saving import CONTROL, HOLDFAST, main, until

LOGIN_NODE = ["unshare", "--uts", "sh", "-c", 'hostname login1 && exec "$@"', "-"]


def scenario(place):
    host = [] if CONTROL else LOGIN_NODE
    servers = place.ranks(5, [HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "key", "old")[0] == 0, "the start")
    assert place.tool("snapshot")[0] == 0
    assert (got := place.tool("put", "key", "new", prefix=host))[0] == 0, got
    os.rename(place.saved, place.saved + ".away")
    place.touch("saved")
    stop = place.tool("serve", "--stop", prefix=host)
    codes = [server.wait(60) for server in servers]
    os.remove(place.saved)
    os.rename(place.saved + ".away", place.saved)
    read = place.next_run_reads("key")
    print("--stop:", stop, "servers:", codes, "the next job reads", read)
    return stop[0] == 0 and read != [b"new"] and "--stop succeeded, and the next job has old data"


main(scenario)
