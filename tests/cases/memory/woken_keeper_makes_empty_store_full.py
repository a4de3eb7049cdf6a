"""After a pause of two ranks, puts of blocks end Full in a store that is nearly empty.

Sixteen ranks are filled to three quarters with blocks. Two are paused for two seconds, and the job erases all
blocks meanwhile. When they wake they still have their fragments, and are sent new ones before they have asked which
are needed. They soon refuse them. For a moment that fails puts of blocks, at once and despite retry_for.
One paused rank does the same.

Promise: docs/settings.md and docs/api.md (Full means that the budget is used up; erasing cures it),
and docs/guarantees.md (a pause is outlived).
The control pauses nobody.
"""

import os
import time

from lab import CONTROL, MiB, run, say, timed

BLOCKS = 124


def fill(store):
    return {timed(store.put, f"old/{n}", os.urandom(4 * MiB))[0] for n in range(BLOCKS)}


def erase(store):
    return all(store.erase(f"old/{n}") for n in range(BLOCKS))


def put_new(store):
    """Puts half as much as was erased. Gives the times of the puts that ended Full."""
    value, began, full = os.urandom(4 * MiB), time.monotonic(), []
    for n in range(BLOCKS // 2):
        how = timed(store.put, f"new/{n}", os.urandom(8) + value)[0]
        assert how in ("ok", "Full"), how
        if how == "Full":
            full.append(round(time.monotonic() - began, 2))
        time.sleep(0.04)
    return full


def scenario(job):
    # A keeper lists its fragments at a random moment, so each try has a new job.
    for attempt in range(5):
        job.dir = f"{job.root}/job{attempt}"
        ranks = job.launch(16, memory="64MiB", retry_for=30)
        assert ranks[0](fill) == {"ok"}
        paused = [] if CONTROL else ranks[9:11]
        for rank in paused:
            rank.pause()
        time.sleep(1)
        assert ranks[0](erase) is True
        time.sleep(1)
        for rank in paused:
            rank.resume()
        full = ranks[0](put_new)
        say(f"{len(full)} puts ended Full, from and to {full[:1] + full[-1:]} s")
        if full:
            return (
                f"{len(full)} of {BLOCKS // 2} puts ended Full, after twice as much had been erased"
            )
        for rank in ranks:
            rank.kill()


if __name__ == "__main__":
    run(scenario)
