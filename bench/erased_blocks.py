"""Times small gets in a calm job, and just after many blocks have been erased.

holdfast run --nodes 8 -- python3 bench/erased_blocks.py
"""

from __future__ import annotations

import json
import time

import holdfast

BLOCK_BYTES = 8 << 20
BLOCKS_A_RANK = 32
KEYS = 100
CALLS_A_SECOND = 1000
ROUNDS = 3


def time_gets(store: holdfast.Store, seconds: float) -> list[float]:
    """Each is timed from when it was due, so a stall counts for all the calls that it holds up."""
    begin = time.monotonic()
    took = []
    for index in range(int(seconds * CALLS_A_SECOND)):
        due = begin + index / CALLS_A_SECOND
        time.sleep(max(due - time.monotonic(), 0))
        store.get(f"small/{index % KEYS}")
        took.append(time.monotonic() - due)
    return took


def main() -> None:
    with holdfast.open(retry_for=60) as store:
        for key in range(store.rank, KEYS, store.size):
            store.put(f"small/{key}", b"x" * 32)
        block = bytes(BLOCK_BYTES)
        times: dict[str, list[float]] = {"calm": [], "after the erase": []}
        for round_ in range(ROUNDS):
            for index in range(BLOCKS_A_RANK):
                store.put(f"block/{store.rank}/{index}", block)
            store.barrier(f"filled/{round_}", timeout=60)
            time.sleep(2.5)
            times["calm"] += time_gets(store, 0.3)
            store.barrier(f"timed/{round_}", timeout=60)
            if store.rank == 0:
                store.erase_prefix("block/")
            else:
                times["after the erase"] += time_gets(store, 0.3)
            store.barrier(f"erased/{round_}", timeout=60)
        store.put(f"times/{store.rank}", json.dumps(times).encode())
        store.barrier("reported", timeout=60)
        if store.rank == 0:
            items = [store.get(f"times/{rank}") for rank in range(store.size)]
            reports = [json.loads(item.value) for item in items if item]
            for phase in times:
                took = sorted(1e3 * each for report in reports for each in report[phase])
                p99 = took[len(took) * 99 // 100]
                print(f"{phase}: p99 {p99:.2f} ms, longest {took[-1]:.2f} ms")


if __name__ == "__main__":
    main()
