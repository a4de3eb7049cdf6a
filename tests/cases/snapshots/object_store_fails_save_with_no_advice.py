"""A save on a mounted object store fails with "Function not implemented", and no advice.

Mountpoint for S3 cannot rename a directory, and a preloaded library stands in for it. In the control
it can.
"""

import compiled
from block_store import fault_in, preloading, serve
from saving import CONTROL, main

RENAME = """
#include <errno.h>
int rename(const char* from, const char* to) { return errno = ENOSYS, -1; }
"""


def scenario(place):
    serve(place)
    mount = [] if CONTROL else preloading(compiled.library(place.root + "/mount.so", RENAME))
    code, text = place.tool("snapshot", prefix=mount)
    if CONTROL:
        return fault_in(place.saved)
    assert code != 0 and not place.listing(), text
    return "save on an ordinary file system" not in text and text


main(scenario)
