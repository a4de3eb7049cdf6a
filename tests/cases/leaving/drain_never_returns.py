"""`drain` is accepted, its ranks go, and then it waits for an hour for copies that will never be
made.
"""

import sys

from job import run

CONTROL = "--control" in sys.argv  # Two ranks of n0 leave, and not three.


def scenario(job):
    ranks = job.launch(20, lambda r: {"node": f"n{r // 4}"})
    assert isinstance(ranks[8]("put", "key", b"v"), int)
    gone = 2 if CONTROL else 3
    for r in range(gone):
        assert ranks[r]("leave") is None
    job.until_safe(20 - gone)
    code, text = job.tool("drain", "n1", "--force", "--timeout", "20")
    s = job.status()
    print(text, "\n", s["verdict"], s["ranges"], s["repair"], "down:", ranks[8]("down_ranks"))
    return (
        "drain was accepted, and never finished"
        if code != 0 and "would leave" not in text
        else None
    )


run(scenario)
