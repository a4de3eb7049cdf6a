"""If a storer has more thin ranks than places for guests, barriers fail in a healthy, idle job.

A storer has 48 such places under the usual `ulimit -n 1024`, and as many spare. Here that is scaled
down by eight: `ulimit -n 128`, and two storers for 48 ranks a node. Every `open` succeeds. The storers
then evict their thin ranks in turn for as long as the job runs, the council makes a view for each
move, and barriers end Unavailable or Timeout. With 14 thin ranks for 12 places barriers work, but the
idle job makes about 100 views a second. 128 ranks with two storers under 1024 have 63 for 48.

With --control the limit is 1024.
"""

import resource
import time

from job import CONTROL, run, together

WIDTH = 48
SIZE = 2 * WIDTH + 2


def limit():
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024 if CONTROL else 128, most))


def scenario(job):
    settings = {"storers": 2, "ranks_per_node": WIDTH, "timeout": 30, "log": "off", "before": limit}
    ranks = [job.spawn(r, SIZE, node=f"n{r // WIDTH}", **settings) for r in range(SIZE)]
    if refusals := {rank.answer() for rank in ranks} - {"open"}:
        return f"the start was refused: {refusals}"
    for turn in range(12):
        time.sleep(1)
        got = together(ranks, f"len(store.barrier('step-{turn}', 8))")
        if set(got) != {SIZE}:
            return f"barrier {turn} of a healthy job of {SIZE} ranks gives {set(got)}"
    return None


run(scenario)
