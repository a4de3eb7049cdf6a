"""Once most ranks of most nodes have left, ranges stay short of a copy for good in an empty store.

Nine nodes have three ranks each, and on six nodes two leave. Nothing has failed, and all nine
nodes have room. Yet some ranges keep three copies, and `holdfast status` never says SAFE again.

Promise: the manual (a rank that leaves hands its copies over, and repair makes missing ones).
In the control only one rank leaves on each of the six.
"""

import time

from job import together
from lab import CONTROL, run, say

NODES = 9
PER_NODE = 3
PATIENCE = 60


def scenario(job):
    ranks = job.launch(NODES, PER_NODE, domains=3, memory="64MiB", retry_for=30)
    one_of_each = [ranks[node * PER_NODE + node % PER_NODE] for node in range(3, NODES)]
    two_of_each = [rank for rank in ranks[3 * PER_NODE :] if rank not in one_of_each]
    leavers = one_of_each if CONTROL else two_of_each
    assert together(leavers, "leave") == [None] * len(leavers)
    end = time.monotonic() + PATIENCE
    while (status := job.status())["verdict"] != "safe":
        if time.monotonic() > end:
            say(job.tool("status"))
            return f"{status['ranges']['short_of_copies']} ranges stay short of copies"
    return None


if __name__ == "__main__":
    run(scenario)
