"""Once every rank has ever been restarted, one lost range makes `run` kill a live store and go back to its snapshot."""

# Each rank is restarted alone, and the store is safe again after each. Later the three holders of one
# range die. The nine others hold all other ranges and serve them, but are killed: every key goes back.
# The control leaves one rank out of the earlier restarts.

import os
import time
from pathlib import Path

from saving import CONTROL, HOLDFAST, main, until

NODES, KEYS = 12, 200


def scenario(place):
    import holdfast

    job = place.start(
        [HOLDFAST, "run", "--respawn", "--nodes", str(NODES), "--nodes-per-domain", "2", "--"]
        + ["sh", "-c", f"echo $$ >$ROOT/pid.$HOLDFAST_RANK; exec {HOLDFAST} serve"],
        **place.saving(copies=3, snapshot_every=1800),
    )

    def pid(rank):
        return int(Path(f"{place.root}/pid.{rank}").read_text() or 0)

    def fill(value):
        with holdfast.attach(dir=place.dir, retry_for=20, timeout=20) as store:
            for index in range(KEYS):
                store.put(f"key/{index}", value)

    fill(b"old")
    assert place.tool("snapshot")[0] == 0
    holders = place.holders("key/0")
    spared = next(rank for rank in range(NODES) if rank not in holders)
    for rank in range(NODES):
        if CONTROL and rank == spared:
            continue
        old = pid(rank)
        os.kill(old, 9)
        until(lambda: pid(rank) not in (0, old), "the restart")  # noqa: B023
        until(Path(f"{place.dir}/holdfast.marks/opened.{rank}").exists, "the rejoin")
        place.until_safe(NODES)
    time.sleep(5)
    fill(b"new")
    place.until_safe(NODES)
    victims = [pid(rank) for rank in place.holders("key/0") if not (CONTROL and rank == spared)]
    assert len(victims) == 3
    for signal in 19, 9:
        for victim in victims:
            os.kill(victim, signal)
    time.sleep(1.5)
    print(place.tool("status", "--interval", "0.2")[1])
    time.sleep(12)
    found = {}
    with holdfast.attach(dir=place.dir, retry_for=1, timeout=20) as store:
        for index in range(KEYS):
            try:
                value = store.get(f"key/{index}").value
            except holdfast.Error as error:
                value = type(error).__name__
            found[value] = found.get(value, 0) + 1
    print(*job.output().splitlines()[-22:], found, sep="\n")
    return (
        b"old" in found
        and f"{found[b'old']} of {KEYS} keys went back, though most had all their copies"
    )


main(scenario)
