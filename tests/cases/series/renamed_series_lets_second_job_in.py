"""Once a healthy job's snapshot directory has been moved to an archive, a second job takes its series.

In the control only the snapshot is moved.
"""

import os
import time

from saving import CONTROL, HOLDFAST, main, until

SECOND = "import holdfast; holdfast.open().close()"


def scenario(place):
    servers = place.ranks(3, [HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "state", "old")[0] == 0, "a put")
    assert place.tool("snapshot")[0] == 0
    os.rename(place.saved + ("/snapshot-000001" if CONTROL else ""), place.root + "/archive")
    assert place.tool("put", "state", "new")[0] == 0
    time.sleep(5)  # In which a job restores a lost record.
    second = place.rank(0, 1, place.python(SECOND), dir=place.root + "/second", **place.saving())
    if second.wait(60) != 0:
        assert "still runs" in second.output(), second.output()
        return None
    assert all(server.poll() is None for server in servers)
    code, text = place.tool("snapshot")
    return code != 0 and "a job opened beside the healthy one, which is told: " + text


main(scenario)
