"""A named pipe in the place of a snapshot's `origin` hangs every save of the series.

In the control the pipe has another name.
"""

import os
import subprocess

from block_store import fault_in, serve
from saving import CONTROL, HOLDFAST, main


def scenario(place):
    serve(place)
    os.mkdir(theirs := place.saved + "/snapshot-000001")
    os.mkfifo(pipe := theirs + ("/pipe" if CONTROL else "/origin"))
    with open(pipe, "r+b", buffering=0):
        command = place.start([HOLDFAST, "snapshot"])
        try:
            assert command.wait(20) == 0, command.output()
        except subprocess.TimeoutExpired:
            return "the save hangs"
    return fault_in(place.saved)


main(scenario)
