"""A private store cannot open once the job has pruned the snapshot that HOLDFAST_RESTORE names by a link in the series."""

# In the control HOLDFAST_RESTORE names that snapshot by its number.

import os

from saving import CONTROL, main

FIRST = """
import holdfast
with holdfast.open() as store: store.put("state", b"first")
"""
PROGRAM = """
import holdfast, os, tempfile, time
def scratch():
    with holdfast.open(dir=tempfile.mkdtemp(dir=os.environ["ROOT"]), rank=0, size=1) as own:
        print("SCRATCH", own.get("state"))
with holdfast.open(retry_for=20) as store:
    if store.rank == 0:
        scratch()
        while os.path.exists(os.environ["HOLDFAST_RESTORE"]): time.sleep(0.1)
        scratch()
"""


def scenario(place):
    assert place.run(3, FIRST, **place.saving()).wait(30) == 0
    (name,) = [each for each in place.listing() if each.startswith("snapshot-")]
    os.symlink(name, place.saved + "/latest")
    restore = f"{place.saved}/{name if CONTROL else 'latest'}"
    job = place.run(3, PROGRAM, **place.saving(restore=restore, snapshot_every=1))
    code = job.wait(40)
    print(job.output())
    assert "SCRATCH None" in job.output()
    return code != 0 and "the second private store did not open"


main(scenario)
