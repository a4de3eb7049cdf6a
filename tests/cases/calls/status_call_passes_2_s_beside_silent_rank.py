"""`store.status()` blocks for over 3 s while a rank that the job cannot suspend is silent.

Promise: B4. holdfast.h says that every function returns within 2 s unless it takes a longer timeout,
and docs/guarantees.md does not list this call among the exceptions.
Cause (read): holdfast_status_json (client/api/c_store.cpp) calls read_job twice, and each waits a
whole call's 1.6 s for the silent rank, so the two waits and the interval add up.
The job has two nodes, and one pauses. The control does not pause it. Needs nothing special.
"""

# Expected to fail: bug 5709.

from job import CONTROL, run

TIMED = """
began = time.monotonic()
try:
    store.status()
except holdfast.Error:
    pass
round(time.monotonic() - began, 2)
"""


def scenario(job):
    ranks = job.launch(2, lambda rank: {"log": "off"})
    ranks[0].must("store.put('k', b'v') and None")
    if not CONTROL:
        ranks[1].pause()
    took = [ranks[0](TIMED) for _ in range(2)]
    print("seconds:", took)
    return min(took) > 2 and f"status() took {took} s"


run(scenario)
