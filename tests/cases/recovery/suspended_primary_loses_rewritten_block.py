"""A block is lost if its primary, which has the last copy for a rewrite, is suspended for a moment.

In the control the primary is not paused. Needs ip, tc, nsenter, libxxhash and 2 GB.
"""

# Needs: root.

import signal
import time

from lab import CONTROL, run
from place import until
from rewriting import is_rewritten, kill_keepers_in_rewrite, read, stock  # noqa: F401


def scenario(job):
    primary, dead = kill_keepers_in_rewrite(job, small_blocks=0)
    node = job.launched.index(primary)
    reader = next(rank for n, rank in enumerate(job.launched) if n != node and f"n{n}" not in dead)
    if not CONTROL:
        primary.process.send_signal(signal.SIGSTOP)
        until(lambda: node in reader("store.down_ranks()"), "the primary's suspension")
        primary.process.send_signal(signal.SIGCONT)

    end = time.monotonic() + 90
    while not (is_rewritten(job, dead) and reader(read) == b"LLLL"):
        if time.monotonic() > end:
            return "the primary runs, and its block still has too few fragments"
        time.sleep(0.5)
    return None


if __name__ == "__main__":
    run(scenario)
