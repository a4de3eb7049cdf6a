"""A restore fails on every rank if one node can read none of the snapshot, not even its manifest.

In the control it can read the manifest, and nothing else.
"""

# Expected to fail: bug 2762.

import compiled
from loading import DISK, FILL, KEYS, keys_served
from saving import CONTROL, HOLDFAST, main, until

SIZE = 6


def scenario(place):
    assert place.run(SIZE, FILL).wait(100) == 0
    place.dir += "-restored"
    source = DISK if CONTROL else DISK.replace("/range-", "/snapshot/")
    library = compiled.library(place.root + "/disk.so", source, "-DON_READ=return errno = EIO, -1")
    preload = ["sh", "-c", f'LD_PRELOAD="$LD_PRELOAD {library}" exec "$@"', "-"]
    serve, snapshot = [HOLDFAST, "serve"], place.root + "/snapshot"
    healthy = [place.rank(rank, SIZE, serve, restore=snapshot) for rank in range(SIZE - 1)]
    place.rank(SIZE - 1, SIZE, preload + serve, restore=snapshot)

    def ended():
        return [server for server in healthy if server.poll() is not None]

    until(lambda: ended() or keys_served(place) == KEYS, "the restore's end")
    return ended() and "a healthy rank ended: " + ended()[0].output().splitlines()[-1]


main(scenario)
