"""After a `drain` that timed out and was never granted, `run --respawn` leaves its rank dead."""

import os
import signal
import time
from pathlib import Path

from saving import CONTROL, main, until

# The council is lost while it waits, so the request is never decided.
RANK = """
import os, pathlib, time, holdfast
root = os.environ["ROOT"]
with holdfast.open(retry_for=30) as store:
    pathlib.Path(f"{root}/pid.{store.rank}.{os.environ['HOLDFAST_RESTARTS']}").write_text(str(os.getpid()))
    while not os.path.exists(root + "/end"): time.sleep(0.05)
"""


def scenario(place):
    job = place.run(8, RANK, "--respawn")
    until(lambda: all(place.has(f"pid.{rank}.0") for rank in range(8)), "the start")
    time.sleep(0.5)
    pids = [int(Path(f"{place.root}/pid.{rank}.0").read_text()) for rank in range(8)]
    for pid in pids[:5]:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(1)
    if not CONTROL:
        print(place.tool("drain", "node7", "--timeout", "2"))
    for pid in pids[:5]:
        os.kill(pid, signal.SIGKILL)
    time.sleep(1)
    print(place.tool("recover", "--dead-ranks", "0,1,2,3,4", "--accept-old-values", "--reset-lost"))
    place.until_safe(8)
    time.sleep(3)
    assert place.status()["ranks"]["up"] == 8, "the drain was granted after all"
    os.kill(pids[7], signal.SIGKILL)
    time.sleep(4)
    restarted = place.has("pid.7.1")
    place.touch("end")
    print("exit code", job.wait(60), job.output())
    return not restarted and "rank 7 was never drained, and was not restarted"


main(scenario)
