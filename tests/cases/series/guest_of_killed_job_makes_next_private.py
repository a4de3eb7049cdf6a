"""A process that is still a guest of a killed job opens the next job in its new HOLDFAST_DIR. That store
is taken for a private one: it starts empty and saves nothing.

snapshots.md: a private store is one in another directory than HOLDFAST_DIR. The control closes the guest first.
"""

import os
import signal

from saving import CONTROL, main, until

FIRST = """
import holdfast, os, time
store = holdfast.open(); store.put("state", b"saved"); open(os.environ["ROOT"] + "/up", "w").close(); time.sleep(60)
"""
DRIVER = """
import holdfast, os, time
monitor = holdfast.attach()
open(os.environ["ROOT"] + "/attached", "w").close()
while not os.path.exists(os.environ["ROOT"] + "/killed"): time.sleep(0.05)
if CONTROL: monitor.close()
os.environ["HOLDFAST_DIR"] += ".2"
with holdfast.open(rank=0, size=1, address="127.0.0.1") as store:
    print("FOUND", store.get("state") is not None, flush=True)
    store.put("results", b"done")
"""


def scenario(place):
    first = place.rank(0, 1, place.python(FIRST), **place.saving())
    until(lambda: place.has("up"), "the first job")
    assert place.tool("snapshot")[0] == 0
    driver = place.start(
        place.python(f"CONTROL = {CONTROL}" + DRIVER), **place.saving(snapshot_every=1800)
    )
    until(lambda: place.has("attached"), "the guest")
    os.kill(first.pid, signal.SIGKILL), first.wait()
    place.touch("killed")
    assert driver.wait(30) == 0, driver.output()
    print(driver.output())
    place.dir += ".3"
    (results,) = place.next_run_reads("results")
    if "FOUND True" not in driver.output() or results is None:
        return (
            f"the second job started empty or saved nothing: its key is {results} in the next run"
        )


main(scenario)
