"""Between two jobs the snapshots are archived. Once they are back, they pass for the newest.

The second job restores from the archive or starts empty, and saves in the old directory or in a new
one. In the control the snapshots are only copied.
"""

import glob
import os
import shutil

from block_store import fault_in, put, save, serve, stop
from saving import CONTROL, HOLDFAST, main


def trial(place, name, restores, is_new):
    place.saved, place.dir = f"{place.root}/{name}", f"{place.root}/{name}-first"
    ranks = serve(place, blocks={"hour": b"1"})
    for _ in range(2):
        save(place)
    stop(place, ranks)
    os.mkdir(archive := place.saved + "-archive")
    for snapshot in place.listing():
        move = shutil.copytree if CONTROL else os.rename
        move(f"{place.saved}/{snapshot}", f"{archive}/{snapshot}")

    place.saved += "-new" if is_new and not CONTROL else ""
    place.dir += "-second"
    settings = place.saving(**({"restore": archive} if restores else {}))
    ranks = place.ranks(3, [HOLDFAST, "serve"], **settings)
    put(place, {"hour": b"30"})
    stop(place, ranks)
    for snapshot in glob.glob(archive + "/*"):
        if not os.path.exists(back := f"{place.saved}/{os.path.basename(snapshot)}"):
            os.rename(snapshot, back)
    return fault_in(place.saved, {"hour": b"30"})


def scenario(place):
    return (
        trial(place, "restored", restores=True, is_new=False)
        or trial(place, "empty", restores=False, is_new=False)
        or trial(place, "elsewhere", restores=True, is_new=True)
    )


main(scenario)
