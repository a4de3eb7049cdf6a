"""A reader passes over a newer snapshot that has no origin, if a copy has reordered the files' times.

A store with no series of its own saves it there. The control leaves the times. A refusal is no fault.
"""

import os

from saving import CONTROL, main

PUT = """
import holdfast, os
with holdfast.open(retry_for=60) as store:
    is_second = "state" in store
    store.put("state", b"new" if is_second else b"old")
    if is_second: store.snapshot(os.environ["HOLDFAST_RESTORE"] + "/rescue").wait()
"""


def scenario(place):
    for settings in place.saving(), {"restore": place.saved}:
        job = place.run(1, PUT, **settings)
        assert job.wait(60) == 0, job.output()
    if not CONTROL:
        os.utime(place.saved + "/rescue/manifest", (1, 1))
    code, said = place.tool("get", "state", "--snapshot", place.saved)
    assert code == 0 or "rescue" in said, said
    return said == "old" and "it read the older snapshot"


main(scenario)
