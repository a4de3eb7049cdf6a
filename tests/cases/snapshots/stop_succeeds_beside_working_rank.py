"""`serve --stop` exits with 0 with nothing saved, if one rank runs a program that has yet to close.

That program runs `--stop` too before it closes, and must not be left waiting for itself.

Promise: docs/command.md: `--stop` "closes the job, and fails if its last snapshot does".
Control: the program has done its work when the job is stopped.
"""

import contextlib
import subprocess

from saving import CONTROL, HOLDFAST, main, until

WORKER = f"""
import holdfast, os, subprocess, time
with holdfast.open() as store:
    while not os.path.exists(os.environ["ROOT"] + "/done"):
        time.sleep(0.05)
    subprocess.run([{HOLDFAST!r}, "serve", "--stop"], check=True)
"""


def scenario(place):
    for rank in range(3):
        place.rank(rank, 4, [HOLDFAST, "serve"], **place.saving())
    worker = place.rank(3, 4, place.python(WORKER), **place.saving())
    until(lambda: place.tool("put", "result", "acknowledged")[0] == 0, "a put")
    if CONTROL:
        place.touch("done")
    stop = place.start([HOLDFAST, "serve", "--stop"])
    with contextlib.suppress(subprocess.TimeoutExpired):
        if stop.wait(8) == 0 and not place.listing():
            return "--stop succeeded, and nothing is saved"
    place.touch("done")
    assert stop.wait(60) == 0, stop.output()
    assert place.listing()
    assert worker.wait(60) == 0, worker.output()
    return print(stop.output())


main(scenario)
