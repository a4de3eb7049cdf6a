"""Times a log and a ledger's results on real processes, and checks every answer.

holdfast run --nodes 8 -- python3 bench/following.py
"""

from __future__ import annotations

import itertools
import struct
import time
from collections.abc import Callable

import holdfast

RECORDS_PER_RANK = 10_000
TASKS = 50_000


def rate(name: str, count: int, work: Callable[[], bool]) -> None:
    began = time.perf_counter()
    if not work():
        raise SystemExit(f"{name}: a wrong answer")
    print(f"{name}: {count / (time.perf_counter() - began):,.0f} a second", flush=True)


def time_waking(store: holdfast.Store) -> None:
    log = store.log("paced")
    for _ in range(500 if store.rank == 1 else 0):
        time.sleep(0.002)
        log.append(struct.pack("d", time.monotonic()))
    if store.rank == 0:
        records = itertools.islice(log.follow(), 500)
        late = sorted(time.monotonic() - struct.unpack("d", sent)[0] for _, sent in records)
        print(f"append to follower: median {late[250] * 1e6:.0f} us, p99 {late[495] * 1e6:.0f} us")


def time_log(store: holdfast.Store, size: int, each: int) -> None:
    log, count = store.log(f"records of {size}"), each * store.size

    def append() -> bool:
        for number in range(store.rank, count, store.size):
            log.append(number.to_bytes(size, "big"))
        return len(store.barrier(f"appended {size}")) == store.size

    def trim() -> bool:
        log.trim(count)
        return log.first() == count

    store.barrier(f"ready {size}")
    if store.rank != 0:
        append()
        return
    rate(f"appends of {size} B by all ranks", count, append)
    expected = [number.to_bytes(size, "big") for number in range(count)]
    rate("read by one", count, lambda: {record for _, record in log.read()} == set(expected))
    rate("trimmed", count, trim)


def time_results(store: holdfast.Store, size: int, tasks: int) -> None:
    store.barrier(f"ready for results of {size}")
    ledger = store.ledger(f"results of {size}", tasks)
    expected = [index.to_bytes(size, "little") for index in range(tasks)]
    for task in ledger:
        task.finish(expected[task.index])
    if store.rank == 0:
        name = f"results of {size} B"
        rate(f"{name} singly", tasks, lambda: [*map(ledger.result, range(tasks))] == expected)
        rate(f"{name} in bulk", tasks, lambda: [got for _, got in ledger.results()] == expected)


with holdfast.open(retry_for=60) as job:
    time_waking(job)
    time_log(job, 100, RECORDS_PER_RANK)
    time_log(job, 16384, RECORDS_PER_RANK // 10)
    time_results(job, 8, TASKS)
    time_results(job, 10_000, TASKS // 10)
