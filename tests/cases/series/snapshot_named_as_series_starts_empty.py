"""A job starts empty though HOLDFAST_RESTORE names a whole snapshot, if HOLDFAST_SNAPSHOT_DIR is
the same path.
"""

from saving import CONTROL, main

SEED = """
import holdfast, os
with holdfast.open(retry_for=30) as store:
    store.put("state", b"spun up")
    store.barrier("stored")
    if store.rank == 0: store.snapshot(os.environ["ROOT"] + "/saved").wait()
"""
MODEL = """
import holdfast
with holdfast.open(retry_for=30) as store: print("FOUND", (found := store.get("state")) and found.value)
"""


def scenario(place):
    assert place.run(3, SEED).wait(30) == 0
    series = place.root + "/series" if CONTROL else place.saved
    job = place.run(3, MODEL, restore=place.saved, snapshot_dir=series)
    code = job.wait(30)
    print(job.output(), place.listing())
    if "FOUND None" in job.output():
        return f"HOLDFAST_RESTORE names a whole snapshot, but the job started empty and ended with {code}"


main(scenario)
