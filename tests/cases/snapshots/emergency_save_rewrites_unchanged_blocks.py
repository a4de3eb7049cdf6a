"""An emergency save writes all blocks anew, and so is killed, though few have changed.

Once the job has a snapshot, its disk becomes too slow to read or write all of them in the 5 s that
the batch system leaves. In the control the disk stays fast.
"""

import contextlib
import os
import signal
import subprocess

import compiled
import slow_disk
from block_store import fault_in, preloading, put, save, serve
from saving import CONTROL, HOLDFAST, main

BLOCKS = {f"member/{index}": bytes([index]) * 500_000 for index in range(120)}
SECONDS_LEFT = 5


def scenario(place):
    once_slow = f'size > 65536 && access("{place.root}/slow", F_OK) == 0'
    source = slow_disk.SLOW_WRITES.replace("size > 65536", once_slow).replace("size / 5", "size")
    library = compiled.library(place.root + "/slow_disk.so", source, "-DSLOW_READS")
    serve(place, preloading(library), BLOCKS, memory="200MiB")
    save(place)
    changed = {"member/7": b"7" * 500_000, "state": b"a day of work"}
    put(place, changed)
    if not CONTROL:
        place.touch("slow")
    with contextlib.suppress(subprocess.TimeoutExpired):
        place.start([HOLDFAST, "snapshot", "--hasty"]).wait(SECONDS_LEFT)
    for process in place.processes:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
    return fault_in(place.saved, {**BLOCKS, **changed})


main(scenario)
