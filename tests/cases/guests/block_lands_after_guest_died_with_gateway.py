"""A guest's block is committed long after its node has died, over what its restart has saved.

The primary, on another node, has the block, and one follower's link is slow. No gateway is left to
settle the write. With --control the node dies before the put.
"""

# Needs: root.

import time

from job import opened
from lab import CONTROL, MiB, run
from stranded_put import restart_beside_block


def scenario(lab):
    ranks = lab.launch(8, wired=True, copies=3)
    key = lab.key_where("state", lambda holders: 3 not in holders)
    primary, *_, follower = lab.holders(key)
    guest, restart = opened([lab.spawn(None, node, retry_for=60) for node in (3, primary)])
    assert isinstance(guest("put", key, b"step 1"), int)
    lab.shape(follower, mbit=8)
    if not CONTROL:
        guest.start("put", key, b"step 2".ljust(8 * MiB))
    time.sleep(1)
    ranks[3].kill()
    guest.kill()
    return restart_beside_block(restart, key)


if __name__ == "__main__":
    run(scenario)
