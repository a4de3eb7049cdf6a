"""One storer on another node pauses for 2 s, and a barrier opens without a healthy thin rank that is computing."""

# Needs: root.
# Node n5 is drained, so its thin rank works on through a storer of another host. While all others wait in a
# barrier, that one storer pauses. `present_state` then judges the thin rank by the storers of its own node, which
# are gone, so it is down at once, without the 3 s that F3 and F4 give it. With --control n5 is not drained, and
# the thin rank's storer there is paused in the same way.

import re
import time

from lab import CONTROL, run, say

THIN = 17


def storer_of(job, ranks):
    sockets = job.sh(5, "ss", "-tnpH", "state", "established").splitlines()
    (port,) = [line.split()[3] for line in sockets if f"pid={ranks[THIN].process.pid}," in line]
    host = int(port.split(":")[0].split(".")[-1]) - 1
    pid = int(re.search(r"pid=(\d+)", job.sh(host, "ss", "-tlnpH", "src", port))[1])
    return next(rank for rank in ranks if rank.process.pid == pid)


def scenario(job):
    ranks = job.launch(
        6, 3, 3, wired=True, storers=2, ranks_per_node=3, memory="64MiB", retry_for=20
    )
    if not CONTROL:
        assert "drained 2 ranks" in job.tool("drain", "n5")
    time.sleep(4)
    assert THIN not in ranks[0]("store.down_ranks()")
    storer = storer_of(job, ranks)
    waiting = [rank for rank in ranks[: THIN if CONTROL else 15] if rank is not storer]
    for rank in [*waiting, storer]:
        rank.start("store.barrier('step', 12)")
    time.sleep(2)
    storer.pause()
    time.sleep(2)
    storer.resume()
    got = waiting[0].answer()
    say("rank", ranks.index(storer), "paused; the barrier gave", got)
    return got != "Timeout" and f"the barrier opened without rank {THIN}, which has had no fault"


if __name__ == "__main__":
    run(scenario)
