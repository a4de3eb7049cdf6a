"""A second store whose HOLDFAST_RESTORE names another series, nested in the job's, silently starts empty.

As bug 761, but it saves elsewhere. In the control the series lie side by side.
"""

from saving import CONTROL, main

PROGRAM = """
import holdfast, os, tempfile
def second(saves, loads):
    os.environ.update(HOLDFAST_SNAPSHOT_DIR=BASE + saves, HOLDFAST_RESTORE=BASE + loads)
    return holdfast.open(dir=tempfile.mkdtemp(dir=os.environ["ROOT"]), rank=0, size=1)
with holdfast.open(retry_for=20) as store:
    if store.rank == 0:
        with second("spinup", "spinup") as ocean: ocean.put("state", b"spun up")
        with second("forecast", "spinup") as ocean: print("FOUND", ocean.get("state") is not None)
"""


def scenario(place):
    base = place.saved + ("-" if CONTROL else "/")
    job = place.run(3, f"BASE = {base!r}" + PROGRAM, **place.saving())
    assert job.wait(40) == 0, job.output()
    print(job.output())
    return "FOUND True" not in job.output() and "the store ignored its HOLDFAST_RESTORE"


main(scenario)
