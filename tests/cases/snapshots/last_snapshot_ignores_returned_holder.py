"""A job loses one domain, and then its whole last snapshot, though a rank that runs has the keys.

Seven nodes in two domains keep three copies. One node pauses, so a range of it gets a new member. The
other domain dies before that member has the rows, and the paused node wakes with all of them. It is
never listed again, so the range has no holder, and the job cannot save itself when it closes.

Promise: docs/snapshots.md (the last snapshot has every acknowledged write, and needs one holder a
range), docs/guarantees.md.
--control leaves the pause out. --default-copies keeps four copies, and pauses two nodes.
Needs root, ip, tc and nsenter.
"""

# Needs: root.

import glob
import os
import sys
import time

from lab import CONTROL, run, say
from place import until

KEYS = [f"b/{index}" for index in range(600)]
LOST_DOMAIN = [1, 3, 5]
CLOSE_SECONDS = 165


def value_of(key):
    return key.encode().ljust(100_000, b".")


def stock(store):
    import holdfast

    for start in range(0, len(KEYS), 20):
        results = store.put_many([(key, value_of(key)) for key in KEYS[start : start + 20]])
        assert not any(isinstance(each, holdfast.Error) for each in results), results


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
    copies = {} if "--default-copies" in sys.argv else {"copies": 3}
    ranks = job.launch(7, domains=2, wired=True, snapshot_dir=folder, **copies)
    assert ranks[0](stock) is None
    job.until_safe(7)
    key = job.key_where("b/", lambda holders: len(set(LOST_DOMAIN) & set(holders)) == 2)
    sleepers = [ranks[node] for node in set(job.holders(key)) - set(LOST_DOMAIN)]

    def members():
        return {each["rank"]: each["state"] for each in job.locate(key)["holders"]}

    for node in LOST_DOMAIN:
        job.shape(node, 8)  # So the copy takes some seconds, as that of a larger range would.
    if not CONTROL:
        for sleeper in sleepers:
            sleeper.pause()
        until(lambda: "filling" in members().values(), "a new member")
    say("before the domain dies:", members())
    for node in LOST_DOMAIN:
        ranks[node].kill()
    for sleeper in sleepers:
        sleeper.resume()
    until(lambda: job.status()["ranks"]["up"] == 4, "four ranks that are up")
    time.sleep(3)
    say("after it:", members(), job.tool("status"))

    left = [rank for node, rank in enumerate(ranks) if node not in LOST_DOMAIN]
    for rank in left:
        rank.start(close)
    say("close:", [rank.answer(CLOSE_SECONDS + 20) for rank in left])
    saved = keys_saved_in(folder)
    say(f"{saved} of {len(KEYS)} keys were saved")
    return saved < len(KEYS) and f"the last snapshot has {saved} of {len(KEYS)} acknowledged keys"


if __name__ == "__main__":
    run(scenario)
