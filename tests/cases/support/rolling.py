"""A job of servers under `run --respawn` that has saved some blocks, and whose ranks die in turn."""

import os
import time
from pathlib import Path

from saving import CONTROL, HOLDFAST, until
from seatless import is_mended_by_recover


def start_saved_job(place, nodes, blocks):
    """Gives the job and its ranks' process IDs. Filling a restart takes longer with more blocks."""
    import holdfast

    job = place.start(
        [HOLDFAST, "run", "--respawn", "--nodes", str(nodes), "--nodes-per-domain", "2", "--"]
        + ["sh", "-c", f"echo $$ >$ROOT/pid.$HOLDFAST_RANK; exec {HOLDFAST} serve"],
        **place.saving(timeout=5, snapshot_every=1800),
    )
    with holdfast.attach(dir=place.dir, retry_for=20, timeout=20) as store:
        for index in range(blocks):
            store.put(f"block/{index}", bytes(1 << 20))
        store.put("k", b"saved")
    assert place.tool("snapshot")[0] == 0
    return job, [int(Path(f"{place.root}/pid.{rank}").read_text()) for rank in range(nodes)]


def kill_in_pairs(place, blocks):
    """Kills each pair of six ranks once the last has rejoined, or in the control all at once."""
    job, pids = start_saved_job(place, 6, blocks)
    for first in 0, 2, 4:
        os.kill(pids[first], 9), os.kill(pids[first + 1], 9)
        for rank in [] if CONTROL else [first, first + 1]:
            has_rejoined = Path(f"{place.dir}/holdfast.marks/opened.{rank}").exists
            end = time.time() + 2  # It cannot, if the last pair had yet to take its seats again.
            until(lambda: has_rejoined() or time.time() > end, "the rejoin")  # noqa: B023
    end = time.time() + 25
    while time.time() < end and (status := place.tool("status"))[0] != 0:
        time.sleep(0.5)
    print(job.output(), status[1])
    if is_mended_by_recover(status[1], blocks, place.dir, HOLDFAST):
        return None
    return status[0] != 0 and f"25 s after all ranks died: {status[1]}"
