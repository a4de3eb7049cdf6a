"""Python ranks that close by `atexit.register(store.close)` exit with 0, though the last snapshot
has failed. So does a guest whose background put has failed.

Promise: holdfast.h, "an exit with 0 becomes one with 1. So does one that an exit handler is told";
docs/snapshots.md, "A rank that is still leaving or exiting prints the failure, and exits with 1".
With --control nothing is registered, and all exit with 1. Needs NumPy.
"""

import os

from saving import CONTROL, main, until

HANDLER = "" if CONTROL else "atexit.register(store.close)"
RANK = f"""
import atexit, holdfast, os, time
store = holdfast.open()
{HANDLER}
store.barrier("open")
if store.rank == 0: store.put("key", b"new")
while not os.path.exists(os.environ["ROOT"] + "/go"): time.sleep(0.01)
"""
GUEST = f"""
import atexit, holdfast
store = holdfast.attach()
{HANDLER}
saved = store.checkpoints("model")
saved.resume_alone()
store.checkpoints("model").resume_alone()
saved.start_put_fields(7, 0, {{"state": b"wet"}})
"""


def scenario(place):
    ranks = place.ranks(3, place.python(RANK), retry_for=60, **place.saving())
    until(lambda: place.tool("get", "key") == (0, "new"), "the put")
    guest = place.start(place.python(GUEST), retry_for=60)
    guest.wait(60)
    assert "step 7" in guest.output(), guest.output()
    os.rename(place.saved, place.root + "/away")
    place.touch("saved")
    place.touch("go")
    codes = [rank.wait(120) for rank in ranks]
    assert all("without its last snapshot" in rank.output() for rank in ranks), ranks[0].output()
    print(f"the ranks exit with {codes}, and the guest with {guest.returncode}")
    return 0 in [*codes, guest.returncode] and "a process whose data was not saved exits with 0"


main(scenario)
