"""A file system that hangs is mounted beside the snapshots, and every save hangs on it.

It is a FUSE mount whose server never answers. In the control it is one level further down.
"""

# Needs: root.

import ctypes
import os
import subprocess

from block_store import fault_in, serve
from saving import CONTROL, HOLDFAST, main


def scenario(place):
    serve(place)
    os.makedirs(point := place.saved + ("/below/inputs" if CONTROL else "/inputs"))
    server = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={server},rootmode=40000,user_id=0,group_id=0".encode()
    assert ctypes.CDLL(None).mount(b"hung", point.encode(), b"fuse", 0, options) == 0
    try:
        for arguments in [], [place.saved + "/named"], []:
            command = place.start([HOLDFAST, "snapshot", *arguments])
            assert command.wait(20) == 0, command.output()
    except subprocess.TimeoutExpired:
        return "the save hangs"
    finally:
        os.close(server)
        assert ctypes.CDLL(None).umount2(point.encode(), 2) == 0
    return fault_in(place.saved)


main(scenario)
