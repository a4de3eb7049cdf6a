"""A job removes a snapshot of an unrelated job, if it resumes from one that was saved by hand.

Two jobs that do not save themselves each save a backup, named by its date. A third resumes from the
later one, and saves itself beside them. In the control the first backup's name has no number.
"""

import os

from saving import CONTROL, main

BACK_UP = """
import holdfast
with holdfast.open(retry_for=60) as store:
    if store.rank == 0:
        store.put({key!r}, b"a day of work")
        store.snapshot({path!r}).wait()
"""


def scenario(place):
    os.mkdir(place.saved)
    tide = place.saved + ("/snapshot-tide" if CONTROL else "/snapshot-20260101")
    surge = place.saved + "/snapshot-20260102"
    for key, path in (("tide", tide), ("surge", surge)):
        place.dir = f"{place.root}/{key}"
        job = place.run(3, BACK_UP.format(key=key, path=path))
        assert job.wait(100) == 0, job.output()
    job = place.run(
        3, "import holdfast; holdfast.open().close()", snapshot_dir=place.saved, restore=surge
    )
    assert job.wait(100) == 0, job.output()
    print(place.listing())
    is_kept = place.tool("get", "tide", "--snapshot", tide) == (0, "a day of work")
    return not is_kept and "the only snapshot of an unrelated job was removed"


main(scenario)
