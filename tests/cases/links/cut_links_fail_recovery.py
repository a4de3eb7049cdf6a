"""`holdfast recover` fails if each survivor is cut from one other, though all are connected.

Promise: docs/recovery.md (bad links are routed around; `recover` brings a job without a council back).
--control cuts no link.
"""

# Needs: root.

import time

from cuts import DROP, RESET, spoil
from job import Job
from lab import CONTROL, run

LEFT = (0, 3, 6, 8)


def scenario(job):
    ranks = job.launch(9, domains=3, wired=True)
    if not CONTROL:
        spoil(job, 0, 3, DROP)
        spoil(job, 6, 8, RESET)
    dead = [rank for rank in range(9) if rank not in LEFT]
    for rank in dead:
        ranks[rank].process.kill()
    time.sleep(2)
    nodes = [f"n{rank}" for rank in dead]
    code, said = Job.tool(job, "recover", "--accept-old-values", "--dead", *nodes)
    return "declared dead" not in said and f"recover gave {code}: {said}"


if __name__ == "__main__":
    run(scenario)
