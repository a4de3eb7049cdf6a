"""After a killed job, the next one on the same ports waits 5 s for itself, or never starts."""

# The new ranks listen where the dead ones did, and answer nobody while rank 0 asks the series' last
# store. Each run has a new HOLDFAST_DIR. The control gives the second run other ports.

import time

from saving import CONTROL, main, until

JOB = """
import holdfast, os, time
with holdfast.open() as store:
    print("OPEN")
    if os.environ["HOLDFAST_DIR"].endswith("killed"): time.sleep(100)
"""


def scenario(place):
    def start(name, ports, **more):
        settings = place.saving(dir=f"{place.root}/{name}", ports=ports, **more)
        return place.ranks(4, place.python(JOB), **settings)

    first = start("killed", "23410-23413", snapshot_every=0.2)
    until(lambda: "saved 0 keys" in first[0].output(), "a save")
    for rank in first:
        rank.kill()
    for rank in first:
        rank.wait()
    began = time.monotonic()
    ranks = start("second", "23420-23423" if CONTROL else "23410-23413", snapshot_every=3600)
    if any([rank.wait(30) for rank in ranks]):
        return "the next run does not start: " + ranks[0].output().splitlines()[-1]
    took = time.monotonic() - began
    return took >= 5 and f"the next run took {took:.1f} s"


main(scenario)
