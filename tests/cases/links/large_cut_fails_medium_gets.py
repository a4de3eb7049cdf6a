"""If large packets are dropped between a reader and a primary that share no range, the reader's gets of
32 to 128 KiB fail for as long as that lasts: half of them one at a time, and nearly all in batches of
three. Nobody is suspended, nothing is logged, and `status` says SAFE. Gets of 10 or 400 KB work.

Promise: docs/recovery.md (other bad links are routed around); bug 522 was to have ended this.
--control cuts the same link wholly; the gets then go round it.
Needs root, ip, nft and nsenter.
"""

# Needs: root.

import time

from lab import CONTROL, run, say

SECONDS = 40
TIME_TO_LEARN = 15


def stock(store, keys):
    for key in keys:
        store.put(key, bytes(40_000))


def read_on(store, keys):
    """Returns how many gets failed once there had been time to learn, and how many were made."""
    began, failed, made = time.monotonic(), 0, 0
    while time.monotonic() < began + SECONDS:
        is_late = time.monotonic() > began + TIME_TO_LEARN
        results = store.get_many(keys)
        if is_late:
            failed += sum(isinstance(each, Exception) for each in results)
            made += len(results)
        time.sleep(0.1)
    return failed, made


def scenario(job):
    ranks = job.launch(12, domains=4, wired=True)
    lists = {f"k{number}": job.holders(f"k{number}") for number in range(120)}
    pairs = ((one, other) for one in range(12) for other in range(one))
    reader, primary = next(
        pair for pair in pairs if not any(set(pair) <= set(each) for each in lists.values())
    )
    keys = [key for key, holders in lists.items() if holders[0] == primary][:3]
    assert len(keys) == 3 and ranks[primary](stock, keys) is None
    which = "" if CONTROL else "meta length > 1000"
    for here, there in ((reader, primary), (primary, reader)):
        rule = f"type filter hook input priority 0; ip saddr 10.9.0.{there + 1} {which} drop;"
        job.sh(here, "nft", "-f", "-", text=f"table ip cut {{ chain input {{ {rule} }}; }}\n")
    failed, made = ranks[reader](read_on, keys)
    say(f"{failed} of {made} gets failed; status says {job.status()['verdict']}")
    return 4 * failed > made and f"{failed} of {made} gets of 40 KB failed after {TIME_TO_LEARN} s"


if __name__ == "__main__":
    run(scenario)
