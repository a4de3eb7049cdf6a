"""A second start of a healthy rank replaces it, if a firewall resets the newcomer's connections
to it.
"""

# Needs: root.

import sys
import time

from job import run
from machines import Machines

CONTROL = "--control" in sys.argv  # No firewall.


def scenario(job):
    machines = Machines(job)
    ranks = [machines.spawn(r, 5, f"n{r}") for r in range(5)]
    for rank in ranks:
        assert (got := rank.answer()) == "open", got
    assert isinstance(ranks[3]("put", "key", b"v"), int)
    machines.add("spare")
    time.sleep(1)
    if not CONTROL:
        machines.nft(
            "n3",
            f"""table ip wall {{
            chain arriving {{ type filter hook input priority 0; ip saddr {machines.ip("spare")} meta l4proto tcp reject with tcp reset; }}
        }}\n""",
        )
    print("the second start:", machines.spawn(3, 5, "spare", timeout=10).answer())
    time.sleep(1)
    return "the healthy rank 3 was replaced" if ranks[3]("get", "key") == "Closed" else None


run(scenario)
