"""One node that may not enter the snapshot's directory makes the restore fail on every rank.

It does not know the user's group. Promise: docs/snapshots.md: a restore outlives "nodes that cannot
read". In the control it may enter the directory, and read none of its files.
"""

# Needs: root.

import glob
import os

from loading import FILL, KEYS, keys_served
from saving import CONTROL, HOLDFAST, main, until

SIZE, COLLEAGUE = 6, 1234


def scenario(place):
    assert place.run(SIZE, FILL).wait(100) == 0
    place.dir += "-restored"
    snapshot, serve = place.root + "/snapshot", [HOLDFAST, "serve"]
    for path in glob.glob(snapshot + "/*") if CONTROL else [snapshot]:
        os.chown(path, COLLEAGUE, COLLEAGUE)
        os.chmod(path, 0o750)
    healthy = [place.rank(rank, SIZE, serve, restore=snapshot) for rank in range(SIZE - 1)]
    as_stranger = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    place.rank(SIZE - 1, SIZE, as_stranger + serve, restore=snapshot)

    def ended():
        return [server for server in healthy if server.poll() is not None]

    until(lambda: ended() or keys_served(place) == KEYS, "the restore's end")
    return ended() and "a healthy rank ended: " + ended()[0].output().splitlines()[-1]


main(scenario)
