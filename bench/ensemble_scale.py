"""Times the barrier and the ledger with every rank of a job at work, and prints from rank 0.

holdfast run --nodes 32 -- python3 bench/ensemble_scale.py
"""

from __future__ import annotations

import json
import statistics
import time
from collections.abc import Callable

import holdfast

TASKS = 40_000_000
BARRIERS = 30
ROUNDS = 3
CALLS_A_RANK = 100


def seconds(call: Callable[[], object], times: int = 1) -> float:
    begin = time.perf_counter()
    for _ in range(times):
        call()
    return time.perf_counter() - begin


def measure(store: holdfast.Store) -> dict[str, list[float]]:
    """This rank's seconds for each barrier, and for each round of claims and of plain calls."""
    names = (f"barrier/{number}" for number in range(1 << 30))
    keys = (f"plain/{store.rank}/{number}" for number in range(1 << 30))
    ledger = store.ledger("tasks", TASKS)
    kinds: dict[str, Callable[[], object]] = {
        "put_if": lambda: store.put_if(next(keys), b"mine", 0),
        "claim": lambda: next(ledger),
        "claim and finish": lambda: next(ledger).finish(b"result"),
    }
    store.barrier(next(names))
    times = {"barrier": [seconds(lambda: store.barrier(next(names))) for _ in range(BARRIERS)]}
    for _ in range(ROUNDS):
        for kind, call in kinds.items():
            store.barrier(next(names))
            times.setdefault(kind, []).append(seconds(call, CALLS_A_RANK))
    return times


def main() -> None:
    with holdfast.open(retry_for=60) as store:
        store[f"times/{store.rank}"] = json.dumps(measure(store)).encode()
        ranks = store.barrier("measured")
        if store.rank != 0:
            return
        each = [json.loads(store[f"times/{rank}"]) for rank in ranks]
        slowest: dict[str, list[float]] = {
            kind: [max(times) for times in zip(*(own[kind] for own in each))] for kind in each[0]
        }
        barriers = slowest.pop("barrier")
        print(f"{len(ranks)} ranks; each figure is that of the slowest rank")
        median, most = 1e3 * statistics.median(barriers), 1e3 * max(barriers)
        print(f"{'barrier':18}{median:.1f} ms at the median, {most:.1f} at most")
        for kind, rounds in slowest.items():
            rates = (f"{len(ranks) * CALLS_A_RANK / taken:.0f}" for taken in rounds)
            print(f"{kind:18}{', '.join(rates)} a second")


if __name__ == "__main__":
    main()
