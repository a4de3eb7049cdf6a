"""`serve --stop` exits with 0 though the last snapshot fails, if a rank that was drained runs it.

That rank then exits with 0 too. Promise: docs/command.md: `--stop` "fails if its last snapshot
does", or else the rank that ran it reports the snapshot. In the control it is not drained, and does.
"""

import os

from saving import CONTROL, HOLDFAST, main, until

WORKER = f"""
import holdfast, os, subprocess, time
store = holdfast.open()
print("OPEN")
while not os.path.exists(os.environ["ROOT"] + "/done"): time.sleep(0.05)
subprocess.run([{HOLDFAST!r}, "serve", "--stop"], check=True)
"""


def scenario(place):
    servers = [place.rank(rank, 7, [HOLDFAST, "serve"], **place.saving()) for rank in range(6)]
    worker = place.rank(6, 7, place.python(WORKER), **place.saving())
    until(lambda: "OPEN" in worker.output(), "the start")
    until(lambda: place.tool("put", "result", "acknowledged")[0] == 0, "a put")
    if not CONTROL:
        assert place.tool("drain", "n6")[0] == 0
    os.rename(place.saved, place.saved + "-gone")
    place.touch("saved")  # No snapshot can be made there.
    place.touch("done")
    assert any([server.wait(100) for server in servers])
    return worker.wait(60) == 0 and "--stop and its rank succeeded, and nothing is saved"


main(scenario)
