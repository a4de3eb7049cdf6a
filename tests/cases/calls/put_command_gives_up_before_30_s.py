"""`holdfast put` exits with 4, "the write may have happened", after 26 s instead of 30.

An outage that ends within the 30 s of P5 so leaves a script with a write that it cannot settle, as
the ticket goes with the process. `holdfast erase` waits the whole time.

Promise: docs/command.md, "4 if a write's outcome is still unknown after 30 s".
The case pauses all ranks but the key's primary for 28 s. The control pauses them for 10 s.
Needs: nothing.
"""

import contextlib
import subprocess
import time

from job import CONTROL, run
from place import HOLDFAST


def scenario(job):
    ranks = job.launch(8, lambda rank: {"domain": f"d{rank % 4}", "log": "off"})
    job.until_safe(8)
    primary = job.holders("key")[0]
    others = [rank for rank in ranks if rank is not ranks[primary]]
    for rank in others:
        rank.pause()
    began = time.monotonic()
    put = subprocess.Popen(
        [HOLDFAST, "put", "key", "value"], env=job.env(node=f"n{primary}"), stdout=subprocess.PIPE
    )
    with contextlib.suppress(subprocess.TimeoutExpired):
        put.wait(10 if CONTROL else 28)
    for rank in others:
        rank.resume()
    code, seconds = put.wait(60), time.monotonic() - began
    print(f"exit code {code} after {seconds:.1f} s")
    return code == 4 and seconds < 30 and f"put gave up with 4 after {seconds:.1f} s"


run(scenario)
