"""A job that opens just after a healthy one's snapshot directory was moved stops that one's saves.

Both are on one host. In the control the directory stays, so the second job must be refused.
"""

import os

import detached
from saving import CONTROL, HOLDFAST, main, until

SECOND = "import holdfast\nwith holdfast.open() as store: store.put('state', b'second')"


def scenario(place):
    place.rank(0, 1, [HOLDFAST, "serve"], **place.saving(snapshot_every=1))
    until(lambda: place.listing(), "a save")
    if not CONTROL:
        os.rename(place.saved, place.root + "/archive")
    second = place.rank(0, 1, place.python(SECOND), dir=place.root + "/second", **place.saving())
    if (has_opened := second.wait(60) == 0) and CONTROL:
        return "a job opened beside the healthy one"
    # The first may have saved by then, and there is then nothing to resume from unasked.
    said = second.output()
    assert has_opened or "still runs" in said or "detached-" in said, said
    assert place.tool("put", "state", "first")[0] == 0
    if (stop := place.tool("serve", "--stop"))[0] != 0:
        return f"the healthy job could not save: {stop[1]}"
    values = {"first", "second"} if has_opened else {"first"}
    return detached.judge(place, place.saved, "state", values)


main(scenario)
