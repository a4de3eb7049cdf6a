"""In a job whose nodes are mostly in one domain, every small call waits for a late holder.

The job has twelve nodes in domains of nine, two and one, and four copies. So it is big enough to
carry on by itself, and has eight more nodes than copies. One holder freezes for 0.2 s, again and
again, and a put of its key takes as long each time.
Promise: R9 (docs/recovery.md, "A late node"), which asks only for four copies and five more nodes.
Cause (read): notaries_for (membership/view/rosters.cpp) allows at most three of the five notaries
in one domain, and none on a holder's node. Only one node outside the large domain is left, so no
range gets a roster, however large that domain is. Neither `plan` nor the log says so.
The control has three domains of four nodes. Needs nothing special.
"""

# Expected to fail: bug 5708.

import statistics
import time

from job import CONTROL, run

DOMAINS = "aaaabbbbcccc" if CONTROL else "aaaaaaaaabbc"
TIMED = """
began = time.monotonic()
store.put('k', b'v')
round(time.monotonic() - began, 3)
"""


def scenario(job):
    ranks = job.launch(len(DOMAINS), lambda rank: {"domain": DOMAINS[rank], "log": "off"})
    job.until_safe(len(ranks))
    primary, *followers = job.holders("k")
    late, took = ranks[next(r for r in followers if DOMAINS[r] != DOMAINS[primary])], []
    for _ in range(7):
        ranks[primary].must("for _ in range(300): store.put('k', b'v')")
        late.pause()
        ranks[primary].start(TIMED)
        time.sleep(0.2)
        late.resume()
        took.append(ranks[primary].answer())
        time.sleep(2.2)
    print("seconds:", took)
    return statistics.median(took) > 0.15 and f"puts waited for the late holder: {took}"


run(scenario)
