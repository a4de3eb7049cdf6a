"""All ranks die, one restart has rejoined but has no copies yet, and the job never resumes from its snapshot."""

# The dead span fewer nodes than a write needs, so the launcher leaves the job to `recover`, though the
# one rank that runs is empty. The other restarts wait, and are given up. The control kills all at once.

import os
import time

from rolling import start_saved_job
from saving import CONTROL, main, until

NODES = 3


def scenario(place):
    job, pids = start_saved_job(place, NODES, blocks=300)
    os.kill(pids[0], 9)
    if not CONTROL:
        until(lambda: "restarted empty" in job.output(), "the rejoin")
    for pid in pids[1:]:
        os.kill(pid, 9)
    end = time.time() + 35
    while time.time() < end and place.tool("get", "k") != (0, "saved"):
        time.sleep(0.5)
    print(job.output(), place.tool("status")[1])
    if place.tool("get", "k") == (0, "saved"):
        return None
    # If the restart was filled in time after all, `recover` saves more than the snapshot has.
    print(recovered := place.tool("recover", "--dead", "node1,node2")[1])
    has_copies = f" {NODES} of {NODES} ranges" in recovered
    return not has_copies and "35 s after all ranks died, it has not resumed"


main(scenario)
