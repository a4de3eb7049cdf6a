"""Times the start and the steps of a model of many parts, each with a handle of its own.

holdfast run --nodes 4 -- python3 bench/checkpoint_scale.py [PARTS]
"""

from __future__ import annotations

import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy

import holdfast

THREADS = 32


def main(parts: int) -> None:
    with holdfast.open(retry_for=60) as store, ThreadPoolExecutor(THREADS) as pool:
        own = range(store.rank, parts, store.size)
        handles = {part: store.checkpoints("model", parts) for part in own}

        def timed(what: str, call: Callable[[int], object]) -> None:
            store.barrier(f"before {what}")
            began = time.perf_counter()
            list(pool.map(call, own))
            store.barrier(f"after {what}")
            if store.rank == 0:
                print(f"{what:10}{time.perf_counter() - began:.2f} s")

        def resume(life: int, part: int) -> None:
            handles[part].resume(life)

        def put(step: int, part: int) -> None:
            handles[part].put(step, part, numpy.array([step, part]))

        def check(step: int, part: int) -> None:
            found = handles[part].get(step, part)
            assert found is not None and found.tolist() == [step, part]

        for life, steps in enumerate(([1, 2, 3], [4])):
            timed(f"resume {life}", partial(resume, life))
            for step in steps:
                timed(f"put {step}", partial(put, step))
                timed(f"get {step}", partial(check, step))
            if store.rank == 0:
                put(step + 1, 0)  # The next life discards this step.


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 16_000)
