"""After one node's pause, a store refuses all new keys for good, though its data has not grown and all ranks are up.

Sixteen ranks are filled with blocks to three quarters of their budgets. One pauses for a few seconds, in which the
job overwrites each block by one of the same size. Those are coded 9+6 on the other fifteen, and take a ninth more of
each. The rank returns, and keeps nothing. No block is ever coded 10+6 again, so the others stay over four fifths.

Promise: docs/guarantees.md (all returns if ranks were only paused), docs/guarantees.md, and
docs/settings.md (the same data fitted before).
The control pauses nobody.
"""

import os
import time

from lab import CONTROL, MiB, run, say, timed

BLOCKS = 476


def write(store, prefix, count, size):
    results = [timed(store.put, f"{prefix}/{n}", os.urandom(size))[0] for n in range(count)]
    return {how: results.count(how) for how in set(results)}


def scenario(job):
    ranks = job.launch(16, memory="64MiB", retry_for=20)
    assert (puts := ranks[0](write, "block", BLOCKS, MiB)) == {"ok": BLOCKS}, puts
    before = job.status()["memory"]["fullest_rank_ratio"]
    if not CONTROL:
        ranks[9].pause()
    time.sleep(1)
    say("overwrites:", ranks[0](write, "block", BLOCKS, MiB))
    ranks[9].resume()
    job.until_safe(16)
    for _ in range(15):
        if (puts := ranks[0](write, "small", 20, 10)) == {"ok": 20}:
            return None
        time.sleep(5)
    status = job.status()
    return (
        f"75 s after the pause, puts of 10 bytes end {puts}; status says {status['verdict']}, and the "
        f"fullest rank uses {status['memory']['fullest_rank_ratio']:.0%} where it used {before:.0%}"
    )


if __name__ == "__main__":
    run(scenario)
