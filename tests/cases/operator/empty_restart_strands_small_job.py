"""All ranks die, one restart has rejoined but has no copies yet, and the job never resumes from its snapshot."""

# The dead span fewer nodes than a write needs, so the launcher leaves the job to `recover`, though the
# one rank that runs is empty. The other restarts wait, and are given up. The control kills all at once.

import os
import time
from pathlib import Path

from saving import CONTROL, HOLDFAST, main, until

NODES = 3


def scenario(place):
    import holdfast

    job = place.start(
        [HOLDFAST, "run", "--respawn", "--nodes", str(NODES), "--nodes-per-domain", "2", "--"]
        + ["sh", "-c", f"echo $$ >$ROOT/pid.$HOLDFAST_RANK; exec {HOLDFAST} serve"],
        **place.saving(timeout=5),
    )
    store = holdfast.attach(dir=place.dir, retry_for=20, timeout=20)
    for index in range(300):  # So that filling a restart takes a moment.
        store.put(f"block/{index}", bytes(1 << 20))
    store.put("k", b"saved")
    store.close()
    assert place.tool("snapshot")[0] == 0
    pids = [int(Path(f"{place.root}/pid.{rank}").read_text()) for rank in range(NODES)]
    os.kill(pids[0], 9)
    if not CONTROL:
        until(lambda: "restarted empty" in job.output(), "the rejoin")
    for pid in pids[1:]:
        os.kill(pid, 9)
    end = time.time() + 35
    while time.time() < end and place.tool("get", "k") != (0, "saved"):
        time.sleep(0.5)
    print(job.output(), place.tool("status")[1])
    if place.tool("get", "k") == (0, "saved"):
        return None
    # If the restart was filled in time after all, the choice is the operator's.
    print(recovered := place.tool("recover", "--dead", "node1,node2")[1])
    has_copies = any(f" {count} of {NODES} ranges" in recovered for count in range(1, NODES + 1))
    return not has_copies and "35 s after all ranks died, it has not resumed"


main(scenario)
