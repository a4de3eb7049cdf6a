"""A topology table whose header has a two-word title is read one column off, so a chassis loss
loses data.
"""

import sys
import time
from pathlib import Path

from job import run


def scenario(job):
    title = "Hostname " if "--control" in sys.argv else "Node Name"
    rows = [f"n{n:02}         c{n // 4 + 1}        {n % 4 + 1}" for n in range(16)]
    Path(job.root, "nodes.txt").write_text("\n".join([title + "   Chassis   Slot", *rows]) + "\n")
    ranks = [job.spawn(r, 16, f"n{r:02}", topology=job.root + "/nodes.txt") for r in range(16)]
    answers = [rank.answer() for rank in ranks]
    if all("topology file" in answer for answer in answers):
        return None  # Refusing it is right too.
    assert answers == ["open"] * 16, answers
    keys = [f"key/{n}" for n in range(200)]
    for key in keys:
        assert isinstance(ranks[0]("put", key, b"x"), int)
    print("status:", job.until_safe(16)["survives"])
    for rank in ranks[4:8]:
        rank.process.kill()  # Chassis c2.
    time.sleep(6)
    lost = [key for key in keys if ranks[0]("get", key) == "Lost"]
    return lost and f"{len(lost)} of {len(keys)} acknowledged keys are lost with one chassis"


run(scenario)
