"""A job that starts while its predecessor writes its last snapshot starts without it, and then buries it."""

# `holdfast serve --stop` returns before the last snapshot is whole, and the script starts the next job at once,
# as the manual's settings allow. --same-dir keeps HOLDFAST_DIR. --control waits for the old servers first.

import os
import sys

from saving import CONTROL, HOLDFAST, main, until

import holdfast  # isort: skip


def scenario(place):
    old = place.ranks(3, [HOLDFAST, "serve"], **place.saving(memory="1GiB"))
    with holdfast.attach(dir=place.dir, timeout=30, retry_for=30) as store:
        store.put("state", b"early")
        assert place.tool("snapshot")[0] == 0
        for n in range(40):
            store.put(f"block{n}", bytes(8 << 20))
        store.put("state", b"final")
    assert place.tool("serve", "--stop")[0] == 0
    if CONTROL:
        [rank.wait(60) for rank in old]
    folder = place.dir if "--same-dir" in sys.argv else place.dir + "2"
    new = place.ranks(3, [HOLDFAST, "serve"], **place.saving(memory="1GiB", dir=folder))
    assert [rank.wait(60) for rank in old] == [0, 0, 0]
    until(lambda: "the job resumes" in new[0].output() or new[0].poll(), "the next job")
    print(old[0].output(), new[0].output())
    if new[0].poll():
        return None
    assert place.tool("serve", "--stop", dir=folder)[0] == 0
    assert [rank.wait(60) for rank in new] == [0, 0, 0]
    found = holdfast.open_snapshot(place.saved).get("state").value
    return (
        found != b"final"
        and f"all exited with 0, and {os.listdir(place.saved)} resume from {found}"
    )


main(scenario)
