"""A private store starts from the job's series if HOLDFAST_SNAPSHOT_DIR has a trailing slash and HOLDFAST_RESTORE none."""

from saving import CONTROL, main

PROGRAM = """
import holdfast, os, tempfile
with holdfast.open(retry_for=20) as store:
    if store.rank == 0 and store.get("state"):
        with holdfast.open(dir=tempfile.mkdtemp(dir=os.environ["ROOT"]), rank=0, size=1) as scratch:
            print("SCRATCH has", scratch.get("state") is not None, flush=True)
    elif store.rank == 0:
        store.put("state", b"the job's")
"""


def scenario(place):
    for _ in range(2):
        job = place.run(
            3, PROGRAM, restore=place.saved, snapshot_dir=place.saved + ("" if CONTROL else "/")
        )
        assert job.wait(40) == 0, job.output()
    print(job.output())
    assert "SCRATCH" in job.output()
    return "SCRATCH has True" in job.output() and "a new private store had the job's keys"


main(scenario)
