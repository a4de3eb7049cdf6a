"""Heavy packet loss is taken for a cut link."""

# Needs: root.

import time

from lab import CONTROL, put, run, say


def write_for(store, seconds):
    end, number = time.monotonic() + seconds, 0
    while time.monotonic() < end:
        put(store, f"key/{store.rank}/{number}", 8)
        number += 1
        time.sleep(0.02)


def scenario(job):
    ranks = job.launch(16, wired=True)
    for node in [] if CONTROL else range(4):
        job.lose(4 * node, 35)
    for rank in ranks:
        rank.start(write_for, 15)
    for rank in ranks:
        rank.answer()
    verdicts = job.events().count("as messages do not get through")
    say(verdicts, "views blamed a cut")
    return verdicts and f"{verdicts} views blamed a cut, though every link delivered"


if __name__ == "__main__":
    run(scenario)
