"""A private store starts with the job's keys if HOLDFAST_RESTORE names one snapshot of the job's series."""

# snapshots.md: a private store neither saves there nor starts from there. The control names the series itself.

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
    for restore in "", "" if CONTROL else "/snapshot-000001":
        job = place.run(3, PROGRAM, **place.saving(restore=place.saved + restore))
        assert job.wait(40) == 0, job.output()
    print(job.output())
    assert "SCRATCH" in job.output()
    return "SCRATCH has True" in job.output() and "a new private store had the job's keys"


main(scenario)
