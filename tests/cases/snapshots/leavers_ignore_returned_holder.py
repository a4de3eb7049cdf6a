"""In a job of three domains, two crashes cost the whole last snapshot, if its ranks end by `leave`.

Nine nodes keep three copies. One node pauses, so a range of it gets a new member. The other programs
end with `leave`, as an exit does. The range's other two holders die before the new member has the
rows. The paused node wakes with all of them, and its program ends too. It is never listed again, as
no rank that is leaving may be the third member, and so the job cannot save itself.

Promise: docs/snapshots.md (the last snapshot has every acknowledged write, and needs one holder a
range), docs/guarantees.md.
--control leaves the pause out.
Needs root, ip, tc and nsenter.
"""

# Needs: root.

import glob
import os
import time

from lab import CONTROL, run, say
from place import until

KEYS = [f"b/{index}" for index in range(600)]
PATIENCE = 165


def value_of(key):
    return key.encode().ljust(100_000, b".")


def stock(store):
    import holdfast

    for start in range(0, len(KEYS), 20):
        results = store.put_many([(key, value_of(key)) for key in KEYS[start : start + 20]])
        assert not any(isinstance(each, holdfast.Error) for each in results), results


def leave(store):
    import holdfast

    try:
        store.leave()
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
    ranks = job.launch(9, domains=3, wired=True, copies=3, snapshot_dir=folder)
    assert ranks[0](stock) is None
    job.until_safe(9)
    key = KEYS[0]
    sleeper, *doomed = job.holders(key)

    def members():
        return {each["rank"]: each["state"] for each in job.locate(key)["holders"]}

    for node in doomed:
        job.shape(node, 4)  # So the copy takes some seconds, as that of a larger range would.
    if not CONTROL:
        ranks[sleeper].pause()
        until(lambda: "filling" in members().values(), "a new member")
    left = [rank for node, rank in enumerate(ranks) if node not in doomed]
    for rank in ranks:
        if rank is not ranks[sleeper]:
            rank.start(leave)
    time.sleep(1)
    say("before the crashes:", members())
    for node in doomed:
        ranks[node].kill()
    time.sleep(1)
    ranks[sleeper].start(leave)
    ranks[sleeper].resume()
    time.sleep(3)
    say("after them:", job.tool("status"))

    end = time.monotonic() + PATIENCE
    say("leave:", {rank.answer(max(end - time.monotonic(), 0)) for rank in left})
    saved = keys_saved_in(folder)
    say(f"{saved} of {len(KEYS)} keys were saved")
    return saved < len(KEYS) and f"the last snapshot has {saved} of {len(KEYS)} acknowledged keys"


if __name__ == "__main__":
    run(scenario)
