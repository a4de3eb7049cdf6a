"""A rank that is suspended for one cut link soon fails most of its gets of blocks from the other end.

All other nodes reach both ends. For about 15 s its gets go round the cut at full speed. From then on
each waits about 0.8 s first, and of four that are made together two or three end Unavailable, for as
long as the cut lasts.

Promise: docs/recovery.md (a suspended rank's own calls work), docs/recovery.md (bad links are
routed around).
--control cuts no link, and reads from the same primary.
Needs root, ip, nft and nsenter.
"""

# Needs: root.

import time

from lab import CONTROL, run, say
from place import until

KEYS = [f"k{number}" for number in range(120)]
SECONDS = 50
LAST_SECONDS = 25


def stock(store, keys, size):
    store.put_many([(key, bytes(size)) for key in keys])


def read_on(store, keys):
    """Returns how many gets failed in the last seconds, and how many were made."""
    end, failed, made = time.monotonic() + SECONDS, 0, 0
    while time.monotonic() < end:
        is_late = time.monotonic() > end - LAST_SECONDS
        results = store.get_many(keys)
        assert None not in results
        if is_late:
            failed += sum(isinstance(each, Exception) for each in results)
            made += len(results)
        time.sleep(0.1)
    return failed, made


def scenario(job):
    ranks = job.launch(12, domains=4, wired=True)
    primary, reader, third, *_ = job.holders(KEYS[0])

    def down_after_writes():
        ranks[third](stock, KEYS, 1)
        return ranks[third]("store.down_ranks()")

    if not CONTROL:
        for here, there in ((reader, primary), (primary, reader)):
            rule = f"type filter hook input priority 0; ip saddr 10.9.0.{there + 1} drop;"
            job.sh(here, "nft", "-f", "-", text=f"table ip cut {{ chain input {{ {rule} }}; }}\n")
        if until(down_after_writes, "a suspension") == [primary]:
            primary, reader = reader, primary
    time.sleep(2)
    keys = [key for key in KEYS if job.holders(key)[0] == primary][:4]
    assert len(keys) == 4 and ranks[primary](stock, keys, 400_000) is None
    failed, made = ranks[reader](read_on, keys)
    say(f"{failed} of {made} gets failed; status says {job.status()['verdict']}")
    return 4 * failed > made and f"{failed} of rank {reader}'s last {made} gets of 400 KB failed"


if __name__ == "__main__":
    run(scenario)
