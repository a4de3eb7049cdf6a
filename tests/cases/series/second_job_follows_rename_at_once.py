"""A job that opens just after a healthy one's snapshot directory was moved takes its series.

Both are on one host. In the control the directory stays.
"""

import os

from saving import CONTROL, HOLDFAST, main, until

SECOND = "import holdfast; holdfast.open().close()"


def scenario(place):
    place.rank(0, 1, [HOLDFAST, "serve"], **place.saving(snapshot_every=1))
    until(lambda: place.listing(), "a save")
    if not CONTROL:
        os.rename(place.saved, place.root + "/archive")
    second = place.rank(0, 1, place.python(SECOND), dir=place.root + "/second", **place.saving())
    if second.wait(60) == 0:
        return "a job opened beside the healthy one"
    assert "HOLDFAST_SNAPSHOT_DIR" in second.output(), second.output()
    return None


main(scenario)
