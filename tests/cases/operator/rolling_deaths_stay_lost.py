"""If all ranks die one after another, faster than their restarts are filled, the job is LOST and never resumes."""

# Each restart takes over its seat, so the store lives on with no data, and the launcher sees nobody
# wait. The manual: "If all ranks have died and are restarted, the job resumes from its own newest
# snapshot", also if restarts that rejoined "cannot carry the store". The control kills all at once.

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
    for index in range(500):  # So that filling a restart takes a moment.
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
    # If a restart was filled in time after all, the choice is the operator's.
    is_partly_lost = any(f" {count} lost;" in status[1] for count in range(1, NODES))
    return (
        status[0] != 0
        and not is_partly_lost
        and "25 s after all ranks died: " + status[1].splitlines()[0]
    )


main(scenario)
