"""In a job of four nodes with one cut link, `leave` on the end that is up never returns.

Calls go on working. The three nodes that would stay reach each other. The other end was brought
back, suspended and brought back again and again for as long as the cut lasted.

Promise: holdfast.h (a leaver hands its copies over), CHANGELOG.md (`leave` gets round a bad link).
--control has the suspended end leave instead.
Needs root, ip, nft and nsenter.
"""

# Needs: root.

import time

from cuts import spoil
from lab import CONTROL, run, say
from place import until

KEYS = [f"k{number}" for number in range(60)]
PATIENCE = 31


def failed_puts(store):
    return sum(isinstance(each, Exception) for each in store.put_many([(k, b"v") for k in KEYS]))


def scenario(job):
    ranks = job.launch(4, wired=True)

    def silent_ranks():
        ranks[3](failed_puts)
        return [r for each in job.status()["ranks"]["down_by_domain"] for r in each["silent"]]

    assert ranks[3](failed_puts) == 0
    spoil(job, 0, 1)
    [suspended] = until(silent_ranks, "a suspension")
    until(lambda: ranks[3](failed_puts) == 0, "puts that work")
    time.sleep(3)
    leaver = ranks[suspended if CONTROL else 1 - suspended]
    leaver.start("store.leave()")
    got = leaver.answer(PATIENCE)
    say(f"leave gives {got}")
    assert got in (None, "no answer"), got
    return got and f"leave had not returned after {PATIENCE} s"


if __name__ == "__main__":
    run(scenario)
