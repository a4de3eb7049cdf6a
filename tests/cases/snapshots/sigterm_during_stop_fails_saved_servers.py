"""A SIGTERM while servers write their last snapshot makes all of them fail, though the snapshot is saved.

`serve --stop` has told the servers to close, and the disk is slow. Then all get SIGTERM, as from Slurm
or systemd. Either way of stopping alone ends with 0. Together, each server says that the call was
interrupted and exits with 1, so a launcher reports a job as failed that has saved everything.

Promise: docs/command.md, "`serve --stop`, or SIGTERM to all ranks, closes the job, and fails if its
last snapshot does".
Control: no SIGTERM.
Needs: gcc.
"""

import slow_disk
from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    slow = slow_disk.on_sync(place, "sleep(4)")
    servers = place.ranks(5, [*slow, HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "key", "new")[0] == 0, "the start")
    stop = place.start([HOLDFAST, "serve", "--stop"])
    until(place.partial, "the last snapshot to begin")
    for server in [] if CONTROL else servers:
        server.terminate()
    codes = [server.wait(60) for server in servers]
    read = place.next_run_reads("key")
    print("--stop:", stop.wait(60), "servers:", codes, servers[1].output(), "read:", read)
    assert read == [b"new"], "the snapshot was not saved"
    return any(codes) and f"the snapshot is whole, and the servers exited with {codes}"


main(scenario)
