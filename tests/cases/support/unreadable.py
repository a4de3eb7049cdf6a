"""A restore in which one rank can read no file of the snapshot, or in the control no range's."""

import os

import compiled
from loading import DISK, FILL, KEYS, keys_served
from saving import CONTROL, HOLDFAST, until

SIZE = 6


def restore(place, blind, in_series=False):
    assert place.run(SIZE, FILL).wait(100) == 0
    place.dir += "-restored"
    named = place.root + "/snapshot"
    if in_series:
        os.renames(named, place.saved + "/snapshot-000001")
        named = place.saved
    source = DISK
    if not CONTROL:
        source = DISK.replace("/range-", "/snapshot-000001/" if in_series else "/snapshot/")
    library = compiled.library(place.root + "/disk.so", source, "-DON_READ=return errno = EIO, -1")
    preload = ["sh", "-c", f'LD_PRELOAD="$LD_PRELOAD {library}" exec "$@"', "-"]
    serve = [HOLDFAST, "serve"]
    healthy = [
        place.rank(rank, SIZE, serve, restore=named) for rank in range(SIZE) if rank != blind
    ]
    place.rank(blind, SIZE, preload + serve, restore=named)

    def ended():
        return [server for server in healthy if server.poll() is not None]

    until(lambda: ended() or keys_served(place) == KEYS, "the restore's end")
    return ended() and "a healthy rank ended: " + ended()[0].output().splitlines()[-1]
