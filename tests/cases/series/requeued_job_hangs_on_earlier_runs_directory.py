"""Rank 0 of a requeued job never returns from `open` if the earlier run's HOLDFAST_DIR hangs.

The new run has another, and needs nothing from that one. In the control it answers.
"""

import subprocess

from outage import Outage
from saving import CONTROL, HOLDFAST, main, until

SIZE, TIMEOUT = 3, 20
RESUME = """
import holdfast
with holdfast.open(retry_for=60) as store: print("RESUMED", store.get("state").value)
"""


def scenario(place):
    outage = Outage(place)
    first_run = ["env", "SLURM_JOB_ID=77"]
    servers = place.ranks(SIZE, [*first_run, HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "state", "saved")[0] == 0, "a put")
    assert place.tool("snapshot")[0] == 0
    for server in servers:
        server.kill()
        server.wait()
    if not CONTROL:
        outage.begin("hangs")
    command = [*outage.prefix, *first_run, "SLURM_RESTART_COUNT=1", *place.python(RESUME)]
    ranks = place.ranks(
        SIZE,
        command,
        dir=place.root + "/second",
        **place.saving(timeout=TIMEOUT, snapshot_every=1800),
    )
    until(lambda: "RESUMED" in ranks[1].output(), "the requeued job")
    try:
        code = ranks[0].wait(TIMEOUT + 10)
    except subprocess.TimeoutExpired:
        return "RESUMED" not in ranks[0].output() and "rank 0 is in `open` beyond its timeout"
    assert code == 0, ranks[0].output()
    return None


main(scenario)
