"""A snapshot in a directory that may be written but not listed is whole, and reported as failed."""

# Needs: root.

import os

from saving import CONTROL, main

RANK = """
import os, holdfast
os.setuid(65534)
with holdfast.open() as store:
    store.put("a", b"b")
    store.snapshot(os.environ["ROOT"] + "/inbox/saved").wait()
os._exit(0)
"""


def scenario(place):
    os.chown(place.root, 65534, -1)
    os.mkdir(place.root + "/inbox")
    os.chmod(place.root + "/inbox", 0o1777 if CONTROL else 0o1733)
    rank = place.rank(0, 1, place.python(RANK))
    code = rank.wait(60)
    print(rank.output())
    assert place.has("inbox/saved/manifest")
    return code != 0 and "the snapshot is in place, but its call failed"


main(scenario)
