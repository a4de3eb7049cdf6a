"""A job stands still after all ranks have died, if its restarts hold every range but no council.

In the control the last two ranks die one at a time.
"""

import os
import signal
import time
from pathlib import Path

from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    def kill(*ranks):
        pids = [int(Path(f"{place.root}/pid.{rank}").read_text()) for rank in ranks]
        for number in signal.SIGSTOP, signal.SIGKILL:
            for pid in pids:
                os.kill(pid, number)

    job = place.start(
        [HOLDFAST, "run", "--respawn", "--nodes", "3", "--nodes-per-domain", "1", "--"]
        + ["sh", "-c", f"echo $$ >$ROOT/pid.$HOLDFAST_RANK; exec {HOLDFAST} serve"],
        **place.saving(),
    )
    assert place.tool("put", "key", "kept", timeout=60)[0] == 0, job.output()
    for rank in range(3 if CONTROL else 1):
        kill(rank)
        until(Path(f"{place.dir}/holdfast.marks/opened.{rank}").exists, "the rejoin")
        place.until_safe(3)
    if not CONTROL:
        kill(1, 2)
    end = time.time() + 30
    while (got := place.tool("get", "key")) != (0, "kept") and time.time() < end:
        time.sleep(0.5)
    print(job.output())
    return got != (0, "kept") and f"30 s after the last deaths: {got}"


main(scenario)
