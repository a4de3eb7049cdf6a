"""A store that lost one range, and went on, goes back to its snapshot as a whole at a much later death of one rank."""

# The holders of one range die together and rejoin. The store is left to the operator, and serves its other ranges.
# Later each other rank dies alone, and is refilled before the next. At the last of these `run` kills all ranks, and
# every key goes back, though it had all its copies. The control spares one rank.

import os
import time
from pathlib import Path

from saving import CONTROL, HOLDFAST, main, until

NODES, KEYS = 6, 100


def scenario(place):
    import holdfast

    job = place.start(
        [HOLDFAST, "run", "--respawn", "--nodes", str(NODES), "--nodes-per-domain", "2", "--"]
        + ["sh", "-c", f"echo $$ >$ROOT/pid.$HOLDFAST_RANK; exec {HOLDFAST} serve"],
        **place.saving(copies=3, snapshot_every=1800),
    )

    def pid(rank):
        return int(Path(f"{place.root}/pid.{rank}").read_text() or 0)

    def each_key(call):
        found = {}
        with holdfast.attach(dir=place.dir, retry_for=5, timeout=20) as store:
            for index in range(KEYS):
                try:
                    result = call(store, f"key/{index}")
                except holdfast.Error as error:
                    result = type(error).__name__
                found[result] = found.get(result, 0) + 1
        return found

    def restart(*ranks):
        old = {rank: pid(rank) for rank in ranks}
        for signal in 19, 9:
            for rank in ranks:
                os.kill(old[rank], signal)
        for rank in ranks:
            until(lambda: pid(rank) not in (0, old[rank]), "the restart")  # noqa: B023
            until(Path(f"{place.dir}/holdfast.marks/opened.{rank}").exists, "the rejoin", 20)
        time.sleep(6)

    each_key(lambda store, key: store.put(key, b"old") and None)
    assert place.tool("snapshot")[0] == 0
    # Holders of which at most two sit on the council, so that the job can go on without them.
    holders = min((place.holders(f"key/{i}") for i in range(30)), key=lambda h: -sum(h))
    restart(*holders)
    print(each_key(lambda store, key: (store.put(key, b"new"), "stored")[1]))
    for rank in [rank for rank in range(NODES) if rank not in holders][CONTROL:]:
        print(place.tool("status", "--interval", "0.2")[1])
        restart(rank)
    time.sleep(5)
    found = each_key(lambda store, key: store.get(key).value)
    print(*job.output().splitlines()[-22:], found, sep="\n")
    return b"old" in found and f"the death of one rank took {found[b'old']} keys back"


main(scenario)
