"""A node that was suspended for a slow link returns while it is still slow, if others are slow too.

One of 8 nodes gets 10 Mbit/s. Once it is suspended, so do three that it may be compared with, as
one would show the fault only now and then. --control slows no others.
"""
# Needs: root.

import itertools
import re
import time

from lab import CONTROL, put, run

SLOW = 2
DOMAINS = 4


def put_block(store):
    return put(store, f"block{time.monotonic_ns() % 23}", 4_000_000)[0]


def holds_within(seconds, condition):
    end = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    return found


def scenario(job):
    def has_returned():
        return re.search(rf"back up:[^;\n]* node n{SLOW} ", job.events()[since:])

    def suspension_after_a_put():
        ranks[0](put_block)
        return re.search(rf"now suspended.*: node n{SLOW} ", job.events()[since:])

    def mend():
        job.shape(SLOW, None)
        assert holds_within(90, has_returned), "the node did not return once its link was mended"

    # Its full queue often has it suspended for another reason. Each try has a new job, as the
    # time for which a node stays out doubles with each such suspension.
    for attempt in itertools.count():
        job.dir = f"{job.root}/job{attempt}"
        ranks = job.launch(8, wired=True, copies=4)
        assert ranks[0](put_block) == "ok"
        since = len(job.events())
        job.shape(SLOW, 10)
        suspension = holds_within(90, suspension_after_a_put)[0]
        if accuser := re.search(r"as large packets .* from node n(\d)", suspension):
            break
        if attempt == 0:
            mend()
        job.kill_all()
    others = [node for node in range(8) if node % DOMAINS not in (SLOW, int(accuser[1]) % DOMAINS)]
    for node in [] if CONTROL else others[-3:]:
        job.shape(node, 10)
    if holds_within(10, has_returned):
        return "the node returned while its link was still slow"
    return mend()


if __name__ == "__main__":
    run(scenario)
