"""The loss of one domain stops a `SAFE` job for good, if a silent node still has its council seat.

Seven nodes lie in domains of three, two and two. One of a small domain falls silent. After 30 s its
copies are rebuilt, and `status` says SAFE. The six that are left are big enough to carry on by
themselves. Then the domain of three dies. No key can be written any more, and `recover` asks for
--accept-old-values.
Promise: R1, with "P1 counts all failures since status last said SAFE" (docs/guarantees.md).
Cause (shown by `status`, which has 6 of 7 seats up): CouncilUpkeep::better_council keeps a silent
seat that no other node can take for 31 to 32 s, which is longer than repair waits. And
Safety::is_council_short asks only whether the seats outlast two crashes, not a domain.
The control waits 5 s more before the domain dies. Needs nothing special.
"""

# Expected to fail in some runs: bug 5706.

import time

from job import CONTROL, run
from place import until

DOMAINS = "aaabbcc"
PUT_ALL = """
sum(isinstance(result, holdfast.Error) for result in store.put_many((f"k{n}", b"v") for n in range(100)))
"""


def scenario(job):
    ranks = job.launch(len(DOMAINS), lambda rank: {"domain": DOMAINS[rank], "log": "off"})
    survivor = ranks[3]
    job.until_safe(len(ranks))
    until(lambda: survivor(PUT_ALL) == 0, "the puts")
    ranks[6].pause()
    until(lambda: survivor("store.down_ranks()") == [6], "the suspension")
    status = until(lambda: (s := survivor("store.status()"))["verdict"] == "safe" and s, "SAFE", 90)
    print("SAFE with the council", status["council"], "and survives", status["survives"])
    time.sleep(5 if CONTROL else 0)
    for rank in ranks[:3]:
        rank.kill()
    end = time.monotonic() + 15
    while (failed := survivor(PUT_ALL)) and time.monotonic() < end:
        time.sleep(0.2)
    if failed:
        print(job.tool("recover", "--dead", "a", "n6")[1])
    return failed and f"15 s after one domain of a SAFE job died, {failed} of 100 puts fail"


run(scenario)
