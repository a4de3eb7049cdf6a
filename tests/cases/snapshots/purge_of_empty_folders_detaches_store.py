"""A purge removes empty folders from the scratch file system while a job runs. The job loses its claim, though nothing was moved or taken over, and its next run is refused.

Promise: snapshots.md, "One store to a directory", which lists what costs a store its claim, and "Each run starts from the newest".
Cause (shown): `has_lost_claim` in src/snapshot/series_fence.cpp rests on the folder `held`, which is empty, and never written after the start.
In the control the purge only lists them.
Needs: nothing.
"""

import subprocess

import holdfast
from saving import CONTROL, HOLDFAST, main


def scenario(place):
    ranks = place.ranks(3, [HOLDFAST, "serve"], **place.saving())
    with holdfast.attach(dir=place.dir, timeout=30, retry_for=30) as store:
        store.put("key", b"value")
    subprocess.run(
        ["find", place.saved, "-type", "d", "-empty", "-print" if CONTROL else "-delete"],
        check=True,
    )
    assert place.tool("serve", "--stop")[0] == 0 and [rank.wait(60) for rank in ranks] == [0] * 3
    code, output = place.tool("get", "key", "--snapshot", place.saved)
    return (code, output) != (0, "value") and output


main(scenario)
