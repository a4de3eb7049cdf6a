"""`holdfast status` prints LOST or UNAVAILABLE for coded blocks, and exits with 0.

A script that gates on the exit code (`holdfast status && ...`) is told that all is well while every
large value of the job is unreadable or gone for good.

Promise: docs/command.md, "It exits with 0 for SAFE or DEGRADED, and with 2 for UNAVAILABLE or
LOST".
The case pauses seven of sixteen nodes, and then kills them. The control does so to three.
Needs: nothing.
"""

import json
import time

from job import CONTROL, run
from place import Place

NODES = 16


def reading(job):
    code, text = Place.tool(job, "status", "--interval", "0.1", "--json")
    return code, json.loads(text)


def settled(job, verdicts, seconds=40):
    """The first report in which all ranges serve and the verdict is one of those, else the last."""
    end = time.time() + seconds
    while True:
        code, report = reading(job)
        is_there = report["ranges"]["unavailable"] == 0 and report["verdict"] in verdicts
        if is_there or time.time() > end:
            return code, report
        time.sleep(0.3)


def scenario(job):
    ranks = job.launch(NODES, lambda rank: {"domain": f"d{rank % 4}", "log": "off"})
    for n in range(8):
        assert isinstance(ranks[0]("put", f"block/{n}", bytes([n]) * (1 << 20)), int)
    assert job.until_safe(NODES)["blocks"]["coded"] == 8
    # All of one domain and most of another: each range keeps two holders, and the council a majority.
    victims = [3, 7, 11] if CONTROL else [3, 7, 11, 15, 6, 10, 14]
    faults = []
    for strike, verdict in (("pause", "unavailable"), ("kill", "lost")):
        for victim in victims:
            getattr(ranks[victim], strike)()
        time.sleep(2)
        code, report = settled(job, ("safe", "degraded") if CONTROL else (verdict,))
        got = ranks[0]("get", "block/0")
        print(strike, code, report["verdict"], report["blocks"], str(got)[:12])
        assert CONTROL or report["verdict"] == verdict, report
        if code != (2 if report["verdict"] in ("lost", "unavailable") else 0):
            faults.append(
                f"the verdict is {report['verdict']}, a get gives {got}, exit code {code}"
            )
    return "; ".join(faults)


run(scenario)
