"""If all ranks die one after another, and only some restarts are filled in time, the job never resumes."""

# Expected to fail in some runs: bug 473.
# Some ranges are then lost, and the launcher leaves the job to an operator. The control kills all at once.

import os
import time
from pathlib import Path

from saving import CONTROL, HOLDFAST, main, until

NODES = 6


def scenario(place):
    import holdfast

    job = place.start(
        [HOLDFAST, "run", "--respawn", "--nodes", str(NODES), "--nodes-per-domain", "2", "--"]
        + ["sh", "-c", f"echo $$ >$ROOT/pid.$HOLDFAST_RANK; exec {HOLDFAST} serve"],
        **place.saving(timeout=5),
    )
    store = holdfast.attach(dir=place.dir, retry_for=20, timeout=20)
    for index in range(60):  # So that filling a restart takes about as long as a rejoin.
        store.put(f"block/{index}", bytes(1 << 20))
    store.close()
    assert place.tool("snapshot")[0] == 0
    pids = [int(Path(f"{place.root}/pid.{rank}").read_text()) for rank in range(NODES)]
    for pair in range(NODES // 2):
        os.kill(pids[2 * pair], 9), os.kill(pids[2 * pair + 1], 9)
        for rank in [] if CONTROL else [2 * pair, 2 * pair + 1]:
            has_rejoined = Path(f"{place.dir}/holdfast.marks/opened.{rank}").exists
            end = time.time() + 2  # It cannot, if the last pair had yet to take its seats again.
            until(lambda: has_rejoined() or time.time() > end, "the rejoin")  # noqa: B023
    end = time.time() + 25
    while time.time() < end and (status := place.tool("status"))[0] != 0:
        time.sleep(0.5)
    print(job.output(), status[1])
    return status[0] != 0 and f"25 s after all ranks died: {status[1]}"


main(scenario)
