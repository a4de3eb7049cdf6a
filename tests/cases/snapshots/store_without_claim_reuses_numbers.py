"""A store that is saved only on request numbers from 1 again once its snapshots are moved out.

`launch` has such a store if the script names no snapshot directory. In the control they are copied.
"""

import os
import shutil

from block_store import fault_in, put, save
from saving import CONTROL, HOLDFAST, main


def scenario(place):
    place.ranks(3, [HOLDFAST, "serve"])
    put(place, {"hour": b"1"})
    for _ in range(3):
        save(place, snapshot_dir=place.saved)
    (shutil.copytree if CONTROL else os.rename)(place.saved, archive := place.root + "/archive")
    put(place, {"hour": b"30"})
    save(place, snapshot_dir=place.saved)
    for name in set(os.listdir(archive)) - set(place.listing()):
        os.rename(f"{archive}/{name}", f"{place.saved}/{name}")
    return fault_in(place.saved, {"hour": b"30"})


main(scenario)
