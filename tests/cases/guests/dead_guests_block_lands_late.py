"""A dead guest's block is committed long after its death, over what its restart has saved since.

The primary has the block, and is slow to pass it on. The guest is killed, and its gateway sees that.
Its restart reads the old value, and saves a new one with OK. With --control it dies before its put.
"""

# Needs: root.

import time

from job import opened
from lab import CONTROL, MiB, run
from stranded_put import restart_beside_block


def scenario(lab):
    lab.launch(8, wired=True)
    key = lab.key_where("state", lambda holders: holders[0] == 3)
    guest, restart = opened([lab.spawn(None, node, retry_for=60) for node in (3, 0)])
    assert isinstance(guest("put", key, b"step 1"), int)
    lab.shape(3, mbit=8)
    if not CONTROL:
        guest.start("put", key, b"step 2".ljust(8 * MiB))
    time.sleep(1)
    guest.kill()
    return restart_beside_block(restart, key)


if __name__ == "__main__":
    run(scenario)
