"""`status --watch` now and then exits with 1, and says that the job is gone, when it has closed and saved.

Promise: docs/command.md (`--watch` repeats until the job ends, and exits with 0 for a safe one).
With --control the watchers are paused while the job closes.
"""

import signal
import time

from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    end, jobs = time.time() + 25, 0
    while time.time() < end:
        jobs += 1
        ranks = place.ranks(5, [HOLDFAST, "serve"], **place.saving())
        until(lambda: place.tool("put", "key", "new", retry_for=60)[0] == 0, "the put")
        watchers = [
            place.start([HOLDFAST, "status", "--watch", "--interval", "0.2"]) for _ in range(12)
        ]
        for watcher in watchers:
            until(watcher.output, "a first look")
            watcher.send_signal(signal.SIGSTOP if CONTROL else signal.SIGCONT)
        time.sleep(jobs % 7 * 0.03)
        assert place.tool("serve", "--stop")[0] == 0
        assert not any(rank.wait(60) for rank in ranks)
        for watcher in watchers:
            watcher.send_signal(signal.SIGCONT)
        for watcher in watchers:
            if watcher.wait(60) and "the job is gone" in watcher.output():
                return f"a watcher of job {jobs} exits with {watcher.returncode}"
    return None


main(scenario)
