"""One node of a torchrun job is cut off for a little longer than `retry_for`. When its link returns,
its agent closes the rendezvous of all nodes. At the next restart of a worker, the healthy nodes exit.

Promise: H3, and docs/pytorch.md: the job outlives the loss of any node, and a rendezvous closes when its
training ends.

Cause (read, and the messages agree): `_State` in torch_rendezvous.py turns the outage into
RendezvousConnectionError, which ends that agent. On its way out torchrun calls the handler's `shutdown`,
and that call is retried until it gets through. `create_handler` gives PyTorch's handler unchanged.

In the control the node is cut off for good. With --default, retry_for is 60 s and the cut lasts 80.
"""

# Needs: root.
# Needs: torch.

import sys
import time

from agents import Agent
from job import Job, opened
from machines import Machines
from place import CONTROL, until

PATIENCE, CUT = (60, 80) if "--default" in sys.argv else (6, 9)


def scenario(job):
    machines = Machines(job)
    opened([machines.spawn(rank, 5, f"n{rank}", log="off") for rank in range(5)])
    cut, healthy = (
        Agent(
            job,
            name,
            "1:2",
            machines.inside(name),
            machines.ip(name),
            HOLDFAST_RETRY_FOR=str(PATIENCE),
        )
        for name in ("n0", "n1")
    )
    until(lambda: all("world of 2" in agent.output() for agent in (cut, healthy)), "both workers")
    machines.cut("n0")
    time.sleep(CUT)
    if not CONTROL:
        machines.mend("n0")
    time.sleep(PATIENCE if PATIENCE < 10 else 30)
    starts = healthy.starts()
    healthy.fail_worker()
    until(lambda: healthy.starts() > starts or healthy.has_ended(), "a restart or the end")
    return healthy.has_ended() and f"the node that was never cut off exited: {healthy.last_error()}"


Job.play(scenario)
