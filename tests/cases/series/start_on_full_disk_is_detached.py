"""A job that starts while its series' disk is full cannot add to the series once there is room.

It has no room for a claim, and must take that of the job before. In the control there is room.
"""

# Needs: root.

import os
import subprocess

from saving import CONTROL, HOLDFAST, main, until

FIRST = "import holdfast\nwith holdfast.open() as store: store.put('state', b'first')"


def scenario(place):
    place.mount(place.saved, "1m,nr_inodes=64")
    first = place.rank(0, 1, place.python(FIRST), dir=place.root + "/first", **place.saving())
    assert first.wait(60) == 0, first.output()
    fillers = [f"{place.saved}/filler-{number}" for number in range(1 if CONTROL else 64)]
    assert (subprocess.run(["touch", *fillers], capture_output=True).returncode == 0) == CONTROL
    place.rank(0, 1, [HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "state", "second")[0] == 0, "a put")
    for filler in filter(os.path.exists, fillers):
        os.remove(filler)
    if (stop := place.tool("serve", "--stop"))[0] != 0:
        return f"the job could not save: {stop[1]}"
    read = place.tool("get", "state", "--snapshot", place.saved)
    return read != (0, "second") and f"the series gives {read}"


main(scenario)
