"""One crash costs a job its whole last snapshot, though two holders that run have every key.

Seven nodes in two domains keep three copies. One domain is paused as the job closes, so after a
while the job begins to save without it. A node of the other domain dies during that save, and the
paused domain wakes. No write was taken since it paused, but its copies no longer count.

Promise: docs/guarantees.md (any two crashes), docs/snapshots.md (the last snapshot needs one holder
a range), docs/guarantees.md (all returns if ranks were only paused), the manual (no silence makes a
rank give up its copies).
--control leaves the crash out. --early lets the node die before the save, which is survived.
Needs 2 GB.
"""

import glob
import os
import sys
import time

from lab import CONTROL, run, say
from place import until

KEYS = [f"b/{index}" for index in range(6000)]
PAUSED_DOMAIN = [1, 3, 5]
CLOSE_SECONDS = 220


def value_of(key):
    return key.encode().ljust(100_000, b".")


def stock(store):
    for key in KEYS:
        store.put(key, value_of(key))


def close(store):
    import holdfast

    try:
        store.close(timeout=CLOSE_SECONDS)
    except holdfast.Error as error:
        return f"{type(error).__name__}: {error}"
    return "ok"


def keys_saved_in(folder):
    import holdfast

    whole = [path for path in glob.glob(folder + "/snapshot-*") if ".partial" not in path]
    if not whole:
        return 0
    saved = holdfast.open_snapshot(max(whole))
    return sum((item := saved.get(key)) is not None and item.value == value_of(key) for key in KEYS)


def scenario(job):
    folder = job.root + "/saved"
    os.mkdir(folder)
    ranks = job.launch(7, domains=2, copies=3, snapshot_dir=folder, memory="1GiB")
    assert ranks[0](stock) is None
    job.until_safe(7)
    key = job.key_where("b/", lambda holders: len(set(PAUSED_DOMAIN) & set(holders)) == 2)
    (doomed,) = set(job.holders(key)) - set(PAUSED_DOMAIN)

    for node in PAUSED_DOMAIN:
        ranks[node].pause()
    for rank in ranks:
        rank.start(close)
    if "--early" in sys.argv:
        time.sleep(45)
    else:
        until(lambda: glob.glob(folder + "/*.partial-*/range-*"), "the save", 100)
    if not CONTROL:
        ranks[doomed].kill()
    say("the save has begun" if CONTROL else f"n{doomed} has died")
    for node in PAUSED_DOMAIN:
        ranks[node].resume()

    say("close:", {rank.answer(CLOSE_SECONDS) for rank in ranks} - {"process ended"})
    saved = keys_saved_in(folder)
    say(f"{saved} of {len(KEYS)} keys were saved")
    return saved < len(KEYS) and f"the last snapshot has {saved} of {len(KEYS)} acknowledged keys"


if __name__ == "__main__":
    run(scenario)
