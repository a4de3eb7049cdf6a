"""`drain` without --force leaves a job that the loss of one domain stops.

Seven nodes lie in domains of 3, 2 and 2, so the job carries on unaided. `drain` takes one node of
each small domain. It counts five nodes and three domains, but not the three nodes that must lie
outside the largest. That domain then dies. With --control there is no drain.
"""

# Expected to fail: bug 5717.

import time

from job import CONTROL, run

DOMAINS = "aaabbcc"


def scenario(job):
    ranks = job.launch(7, lambda r: {"domain": DOMAINS[r], "memory": "64MiB", "log": "off"})
    ranks[3].must("for n in range(50): store.put(f'k{n}', b'x')")
    if not CONTROL:
        code, text = job.tool("drain", "n4", "n6")
        print(code, text)
        if code:
            return None
    print(job.status()["verdict"])
    for rank in ranks[:3]:
        rank.kill()
    end = time.monotonic() + 35
    while not (
        served := ranks[3](
            "all(isinstance(v, int) for v in store.put_many((f'k{n}', b'y') for n in range(50)))"
        )
    ):
        if time.monotonic() > end:
            break
        time.sleep(0.5)
    print(job.tool("status")[1].splitlines()[0])
    return not served and "35 s after the loss of one domain, keys are still not served"


run(scenario)
