"""After 5% of the nodes die, a burst of one block a rank stores next to nothing for over 30 s.

240 ranks on 40 nodes share two cores, which their small calls keep about half busy. Two nodes are
killed, and each survivor rewrites one block of 4 to 8 MiB, repeating its put until it succeeds.
Before the small calls began, the same blocks were stored in about 10 s, by 24 ranks at a time.

Breaks docs/guarantees.md (every key is writable within 30 s) and docs/guarantees.md (retries make
no storm).
--control leaves out the deaths and the burst, and --no-deaths only the deaths.
Needs root, g++, NumPy and about 8 GB.
"""

# Needs: root.
# Needs: quiet cores.
# Expected to fail in some runs: bug 2112.

import os
import sys
import time

from stressed import CONTROL, Keys, MiB, option, run, say, share_of

SMALL, PROBES, BURST, BLOCKS = 1, 2, 3, 4
VICTIMS = [7, 8]


def scenario(job):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    job.begin(40, 6, 5)
    small, blocks = Keys(0, 50 * job.size, 64, 64), Keys(200000, job.size, 4 * MiB, 8 * MiB)
    job.fill(small)
    began = job.now()
    job.fill(blocks, at_once=24)
    say(f"24 ranks at a time stored {job.figures(0, began)['mb']} MB in {job.now() - began:.0f} s")

    healthy = job.living(job.ranks_of(VICTIMS))
    job.watch(healthy[::80])
    job.stream("offer", SMALL, healthy, small, puts=0.2, rate=option("rate", 3.0))
    job.stream("ask", PROBES, healthy, small, puts=0.5, rate=0.5, patience=31)
    job.stream("ask", BLOCKS, healthy, blocks, puts=0.5, rate=0.005, patience=31)
    time.sleep(4)
    busy = job.busy(4)
    say(f"the cores are {busy:.0%} busy")
    assert busy < 0.85, "these cores have no time to spare"

    began = job.now()
    if CONTROL:
        say(f"and then {job.busy(35):.0%}")
    else:
        job.kill([] if "--no-deaths" in sys.argv else VICTIMS)
        time.sleep(1)
        own = lambda rank: share_of(blocks, rank, job.size)  # noqa: E731
        job.stream("walk", BURST, healthy, own, puts=1, patience=31)
        say("the burst begins")
        while (got := job.figures(BURST))["ok"] < len(healthy) and got["stall"] <= 30:
            assert job.now() < began + 180, "the callers get no processor"
            time.sleep(0.5)
        say(f"{got['ok']} of {len(healthy)} blocks are stored, after {got['errors']} failed tries")
        fives = range(int(began), int(job.now()), 5)
        say("MB stored in each 5 s:", [job.figures(BURST, at, at + 5)["mb"] for at in fives])
    job.check_answers()
    got = job.figures([SMALL, PROBES, BURST, BLOCKS], began)
    say("small calls:", job.figures([SMALL, PROBES], began))
    if got["stall"] > 30:
        return f"a repeated call had no success for {got['stall']} s"
    if got["slowest"] > 2:
        return f"a call took {got['slowest']} s"
    if down := job.seen_down():
        return f"healthy ranks were suspended: {down}"


if __name__ == "__main__":
    run(scenario)
