"""Under `run --respawn`, a job one of whose ranks has left (or was drained) cannot resume when the others die."""

# Rank 5 has done its work, leaves and exits with 0 (--drain: its node is drained). Later the other five are
# killed. Their restarts wait for rank 5, which nobody starts, until each is given up: 20 min by default.

import os
import signal
import sys
import time
from pathlib import Path

from saving import CONTROL, main, until

DRAIN = "--drain" in sys.argv
PROGRAM = f"""
import holdfast, os, sys, time
store = holdfast.open(retry_for=20)
if os.environ["HOLDFAST_RESTARTS"] != "0":
    print("RESUMED", store.get("k0").value, flush=True)
    store.close()
    sys.exit()
store.put(f"k{{store.rank}}", b"x")
open(f"{{os.environ['ROOT']}}/pid{{store.rank}}", "w").write(str(os.getpid()))
if store.rank == 5 and {not CONTROL and not DRAIN}:
    store.leave()
    sys.exit()
while True:
    store.put("beat", b"x")
    time.sleep(0.1)
"""


def scenario(place):
    job = place.run(6, PROGRAM, "--respawn", **place.saving(snapshot_every=0.5, timeout=5))
    until(lambda: all(place.has(f"pid{rank}") for rank in range(6)), "the start")
    if DRAIN and not CONTROL:
        assert place.tool("drain", "node5")[0] == 0
    time.sleep(3)
    assert place.listing()
    for rank in range(6 if CONTROL else 5):
        os.kill(int(Path(f"{place.root}/pid{rank}").read_text()), signal.SIGKILL)
    code = job.wait(55)
    print(job.output())
    return (
        "RESUMED" not in job.output() and f"the job did not resume from its snapshot; exit {code}"
    )


main(scenario)
