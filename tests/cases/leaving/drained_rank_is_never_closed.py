"""The calls of a program whose rank has been drained do not end Closed: it works on, while all
others take it for dead.
"""

import sys
import time

from job import run


def scenario(job):
    ranks = job.launch(6, lambda rank: {"log": "off"})
    assert isinstance(ranks[2]("put", "k", b"1"), int)
    if "--control" in sys.argv:
        ranks[2]("leave")
    else:
        assert job.tool("drain", "n2")[0] == 0
    time.sleep(10)
    assert ranks[0]("down_ranks") == [2]
    got = ranks[2]("put", "k", b"2")
    if got != "Closed":
        return f"10 s after the drain, the drained rank's put gave version {got}, and another rank reads {ranks[0]('get', 'k')}"


run(scenario)
