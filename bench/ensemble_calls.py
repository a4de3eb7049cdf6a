"""Times arrays, checkpoints, the barrier and the ledger beside the plain calls that they stand on.

holdfast run --nodes 6 -- python3 bench/ensemble_calls.py
"""

from __future__ import annotations

import statistics
import time
from collections.abc import Callable

import numpy

import holdfast

KIB, MIB = 1 << 10, 1 << 20
BLOCK_BYTES = 8 * MIB


def medians_ms(times: int, *calls: Callable[[], object]) -> list[float]:
    """The calls take turns, so that a slow moment hits all alike."""
    samples: list[list[float]] = [[] for _ in calls]
    for _ in range(times):
        for call, own in zip(calls, samples):
            begin = time.perf_counter()
            call()
            own.append(1e3 * (time.perf_counter() - begin))
    return [statistics.median(own) for own in samples]


def row(name: str, own: float, plain: float) -> None:
    print(f"{name:<28}{own:>10.3f}{plain:>10.3f}{plain / own:>9.0%}")


def time_arrays(store: holdfast.Store, size: int) -> None:
    array = numpy.random.default_rng(size).integers(0, 256, size, dtype="u1")
    out = numpy.zeros_like(array)
    starts = range(0, size, BLOCK_BYTES)
    saved = store.checkpoints(f"saved/{size}")
    steps = iter(range(1 << 30))
    times = max(5, min(500, 512 * MIB // size))

    def put_blocks() -> None:
        for start in starts:
            store.put(f"plain/{start}", array[start : start + BLOCK_BYTES])

    def get_blocks() -> None:
        for start in starts:
            store.get_into(f"plain/{start}", out[start : start + BLOCK_BYTES])

    put, checkpoint, plain_put = medians_ms(
        times,
        lambda: store.put_array("array", array),
        lambda: saved.put(next(steps), 0, array),
        put_blocks,
    )
    plain_get, get = medians_ms(times, get_blocks, lambda: store.get_array("array", out=out))
    if not (out == array).all():
        raise SystemExit("an array came back changed")
    label = f"{size // KIB} KiB" if size < MIB else f"{size // MIB} MiB"
    row(f"put_array, {label}", put, plain_put)
    row(f"get_array, {label}", get, plain_get)
    row(f"checkpoint put, {label}", checkpoint, plain_put)


def time_ledger(store: holdfast.Store) -> None:
    ledger, numbers = store.ledger("tasks", 40_000_000), iter(range(1 << 30))
    held: list[holdfast.Claim] = []
    claim, finish, plain = medians_ms(
        2000,
        lambda: held.append(next(ledger)),
        lambda: held.pop().finish(b"result"),
        lambda: store.put_if(f"task/{next(numbers)}", b"mine", 0),
    )
    row("claim", claim, plain)
    row("finish", finish, plain)


def main() -> None:
    with holdfast.open(retry_for=60) as store:
        names = (f"barrier/{number}" for number in range(1 << 30))
        (barrier,) = medians_ms(200, lambda: store.barrier(next(names)))
        if store.rank != 0:
            return
        print(f"{'Median':<28}{'ms':>10}{'plain':>10}{'speed':>9}")
        for size in (KIB, 64 * KIB, MIB, 8 * MIB, 128 * MIB):
            time_arrays(store, size)
        time_ledger(store)
        print(f"{f'barrier of {store.size}':<28}{barrier:>10.3f}")


if __name__ == "__main__":
    main()
