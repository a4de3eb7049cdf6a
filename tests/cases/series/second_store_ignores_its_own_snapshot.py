"""A second store opens empty, with no error, although HOLDFAST_RESTORE names a snapshot that this
store itself saved. The snapshot only has to lie in the folder in which the job saves.

Promise: docs/snapshots.md ("Set HOLDFAST_RESTORE ... to a snapshot ... `open` returns once all keys
are loaded", docs/snapshots.md). That page also says that a private store does not start from the
job's snapshot directory. But this variable is not inherited, and the snapshot is not one of the
job's.

It passes if the store has its data, or if the save or the `open` is refused. In the control the
snapshot lies beside the job's folder. It needs nothing special.
"""

from saving import CONTROL, main

PROGRAM = """
import holdfast, os, tempfile
def second():
    return holdfast.open(dir=tempfile.mkdtemp(dir=os.environ["ROOT"]), rank=0, size=1)
with holdfast.open(retry_for=20) as store:
    if store.rank == 0:
        try:
            with second() as ocean:
                ocean.put("state", b"spun up")
                ocean.snapshot(PATH).wait()
            print("SAVED", holdfast.open_snapshot(PATH).get("state") is not None)
            os.environ["HOLDFAST_RESTORE"] = PATH
            with second() as ocean: print("FOUND", ocean.get("state") is not None)
        except holdfast.Error as error:
            print("REFUSED", error)
"""


def scenario(place):
    path = place.saved + ("-" if CONTROL else "/") + "ocean-spun-up"
    job = place.run(3, f"PATH = {path!r}" + PROGRAM, **place.saving())
    assert job.wait(60) == 0, job.output()
    print(output := job.output())
    assert "SAVED False" not in output and ("FOUND" in output or "REFUSED" in output)
    assert not CONTROL or "REFUSED" not in output
    return "FOUND False" in output and "the store ignored its HOLDFAST_RESTORE, and opened empty"


main(scenario)
