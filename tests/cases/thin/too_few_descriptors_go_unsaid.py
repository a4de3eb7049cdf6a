"""`open` succeeds in a storer whose `ulimit -n` cannot hold its node's thin ranks.

With --control the limit is the one that the error names.
"""

import resource

from job import CONTROL, run

WIDTH = 52


def limit():
    resource.setrlimit(resource.RLIMIT_NOFILE, (151 if CONTROL else 128,) * 2)


def scenario(job):
    settings = {"storers": 2, "ranks_per_node": WIDTH, "timeout": 10, "log": "off", "before": limit}
    storers = [job.spawn(rank, WIDTH, node="n0", **settings) for rank in (0, 1)]
    got = [storer.answer() for storer in storers]
    wanted = "open" if CONTROL else "`ulimit -n` to 151"
    return not all(wanted in each for each in got) and f"open gave {got}"


run(scenario)
