"""While leavers serve on, a node that drops large packets is never suspended, and puts of blocks keep failing.

One of six ranks crashes, and is repaired. Three leave, but serve on, as a write still needs three nodes.
One of these then gets no large packets. The other four nodes are sound.

Promise: docs/recovery.md (such a node is suspended in 10 s), and every key is usable within 30 s.
In the control the three call `close`. Needs ip, nft and nsenter.
"""

# Needs: root.

import time

from cuts import DROP_LARGE
from lab import CONTROL, run
from place import until

KEYS = [f"k{number}" for number in range(12)]
RULE = f'type filter hook input priority 0; iifname "eth0" {DROP_LARGE};'
TIME_TO_LEARN = 31


def failures(store):
    puts = store.put_many([(key, bytes(200_000)) for key in KEYS])
    return sum(isinstance(each, Exception) for each in puts)


def scenario(job):
    writer, _, *finished, crashed = job.launch(6, domains=3, wired=True)
    crashed.kill()
    job.until_safe(5)
    for rank in finished:
        rank.start("store.close()" if CONTROL else "store.leave()")

    def are_leaving():
        lines = "".join(
            line.partition("leaving without close")[2] for line in job.events().split("\n")
        )
        return all(f"n{node} " in lines for node in (2, 3, 4))

    until(lambda: CONTROL or are_leaving(), "the departures")
    until(lambda: writer(failures) == 0, "puts that work")
    job.hosts[3].nft(f"table ip small {{ chain input {{ {RULE} }}; }}\n")
    end = time.monotonic() + TIME_TO_LEARN
    while (failed := writer(failures)) and time.monotonic() < end:
        time.sleep(0.2)
    return failed and f"{failed} of {len(KEYS)} puts still fail after {TIME_TO_LEARN} s"


if __name__ == "__main__":
    run(scenario)
