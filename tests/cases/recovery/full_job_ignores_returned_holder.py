"""After two crashes in a job that lacks room, keys stay unavailable though a rank that is up has them.

Five nodes keep three copies, and the program of one has taken nearly all of its memory. A holder
pauses, so its ranges get a new member. The other two holders die before that has the rows, and the
paused one wakes with all of them. It is never listed again, as no third node has room. Without the
pause, the same ranges serve reads.

Promise: docs/guarantees.md (all returns if ranks were only paused), the manual (a range with no
room for a copy serves reads and erases), docs/guarantees.md.
--control leaves the pause out.
Needs root, ip, tc and nsenter.
"""

# Needs: root.

import time

from lab import CONTROL, run, say
from place import until
from thin import CROWD

KEYS = [f"b/{index}" for index in range(3000)]
FULL_NODE = 4
PATIENCE = 60


def value_of(key):
    return key.encode().ljust(100_000, b".")


def stock(store):
    for key in KEYS:
        store.put(key, value_of(key))


def unreadable(store, keys):
    def is_right(key, got):
        return getattr(got, "value", None) == value_of(key)

    return [key for key, got in zip(keys, store.get_many(keys)) if not is_right(key, got)]


def scenario(job):
    ranks = job.launch(5, domains=5, wired=True, copies=3, memory="512MiB")
    assert ranks[0](stock) is None
    job.until_safe(5)
    ranks[FULL_NODE].must(CROWD)
    key = job.key_where("b/", lambda holders: FULL_NODE not in holders)
    sleeper, *doomed = sorted(job.holders(key))
    reader = ranks[min(set(range(5)) - {sleeper, *doomed, FULL_NODE})]
    sample = KEYS[::30]
    assert reader(unreadable, sample) == []

    def members():
        return {each["rank"]: each["state"] for each in job.locate(key)["holders"]}

    for node in doomed:
        job.shape(node, 40)  # So the copy takes some seconds, as that of a larger range would.
    if not CONTROL:
        ranks[sleeper].pause()
        until(lambda: "filling" in members().values(), "a new member")
    time.sleep(8)
    say("before the crashes:", members())
    for node in doomed:
        ranks[node].kill()
    ranks[sleeper].resume()

    end = time.monotonic() + PATIENCE
    while (missing := reader(unreadable, sample)) and time.monotonic() < end:
        time.sleep(1)
    say("after them:", members(), job.tool("status"))
    assert job.status()["ranks"]["up"] == 3
    return missing and f"{len(missing)} of {len(sample)} keys could not be read after {PATIENCE} s"


if __name__ == "__main__":
    run(scenario)
